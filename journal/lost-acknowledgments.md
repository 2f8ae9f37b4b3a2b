# Acknowledged events that a report lacks

## Problem

A total is silently low if one run of a relay acknowledges events and another run reports the round without them. Seed 1109185 showed one way: a clock
12.8 s ahead, a round counted early, and a wiped disk before the true start. The threat model listed four more, with old disks, clock steps and copies.

## Options

| Option | Outcome |
|---|---|
| Acknowledge only after the keepers have stored a claim on the round, made after its start | By reasoning it closes every case but a copied periodic checkpoint, and would replace the rule for late vectors. But no relay could acknowledge while the collectors are down at a round's start: `kalcount send` would fail, and daemons would hold 15 minutes of raw events. It also costs every relay a second enrollment. Not built. |
| Make the ordinary enrollment that claim | A crash in the enroll window would cost the next round too. That is up to half of all crashes under short schedules. Not built. |
| Date the run by `Status.Time` minus the wall clock's uptime | A step of the wall clock defeats it. Not built. |
| The two rules below (chosen) | No new message or field between nodes, no request more from a healthy relay, and released collectors enforce the claims. |

We found no single rule at that price, and removed none of the earlier ones: released relays still depend on the tally's rule for late vectors.

**Runs that follow each other are ordered by the tally's clock.** A status and the monotonic clock bound the tally's time at the run's start from both sides.
A run acknowledges a round's ticks only after its start by the lower bound, and enrolls a new vector only if it began before the start by the upper bound. Both
err on the safe side, so no tolerance is needed, and no collector has to store anything. A run's epoch is raised to the tally's time, so that a clock which is behind
does not hide it from a restored checkpoint's claim.

**A run that may not be the only one leaves a contradiction with the keepers.** A relay that has read a round from its disk acknowledges only once a majority of keepers hold
its enrollment; the tally's disk used to suffice, and a run after a crash waited for nothing. A counting run that sees a foreign enrollment adds a start claim, a
downtime from a checkpoint that all vectors share, so the existing comparison refuses the second. A copy without a source claims nothing and costs no round.
The claim is sent on a status, not on the first tick, whose arrival depends on its events.

## Price

- A restarted relay's sources wait while half of the keepers are down, not only while the tally is. With 2 keepers that is one.
- A relay that crashes, hears nothing from the tally, and restarts again after a round's start loses that round.
- A tally whose clock is behind delays each round's first acknowledgments by as much. One that is ahead excludes relays that start within its error of the round's start.
- The review noticed that a dishonest tally could thereby make sources hold raw events for their whole retention time. The relay now gives up the round after a minute and
  answers its ticks as not counted. A relay whose clock is more than a minute ahead, or every relay of a tally that is so far behind, therefore loses the round.
  The first version decided on a stale status after a long pause, or after the tally's clock had been corrected. The minute now starts again after a pause, and the tally announces a step.

## What cannot be closed

Take two histories that look alike to the reporting run and to every collector. In one, another run acknowledged events; in the other, none did and the relay
has to be included. A rule must then lose those events, exclude the sound relay, or have withheld the acknowledgment.

| Case | The sound history that looks the same | What closing it would cost |
|---|---|---|
| A run with an empty disk cannot enroll, and a checkpoint is restored over it | A clean stop across the round's start | No acknowledgments from a new relay while the collectors are down |
| One of two copies stops or is cut off before it sees the other | A crash in the enroll window, and a restart | The first option above |
| A copy of relay and source resumes a periodic checkpoint and reports first | A crash and a resume | A request to the keepers per acknowledgment |
| A disk is lost while the tally's clock is wrong | A restart before the round's start | The first option above |

One more case is open although it is not impossible: an epoch taken from a clock that was ahead can lie outside a restored checkpoint's claim. Taking epochs from the
tally's clock alone would only move the dependence to that clock.

## A crash soon after a descriptor

In seed 2003304 a pause delayed the periodic checkpoint, so a crash lost a round whose descriptor was 10 s old. The relay now checkpoints each new descriptor at once.
The liveness check used to excuse a crash within one interval and a second of a descriptor, and now excuses only one in that write.

## Simulation

The check used to exempt any two copies that ran from before the start. It now does so only if one had no undisturbed chance to answer a status that showed the other.
That found a hole in the first version (seeds 4014133 and 4018127): a copy that had excluded itself after a gap made no claim.

With the first commit's rules, 4,000 schedules from seed 3,100,000 with `-faults 'relay (clock|disk|resumed)'` have no violation. Without them, 2 have a wrong total.
The raised epoch came from reasoning, and only a scripted test shows its need.

| Seeds 4,000,000 to 4,019,999, at 6602916 | Count |
|---|---|
| faults | 109,903 |
| rounds run; published; aborted; unconfirmed | 58,040; 54,287; 3,710; 43 |
| rounds that had to publish; relays that had to be included | 39,382; 246,462 |
| violations | 0 |
| sources with events missing under the exemption for copies, which run for 1 s to two rounds | 1,162 |
| sources of an included relay with unacknowledged events missing | 3 |

All 14 deliberate bugs and 42 reverted fixes are caught. The tally's clock now hides three older fixes from their tests, which therefore set that clock wrong too, or check the lineage itself.
