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
err on the safe side, so no tolerance is needed, and no collector has to store anything. A run's epoch is the tally's time, so that the relay's own clock
cannot hide it from a restored checkpoint's claim.

**A run that may not be the only one leaves a contradiction with the keepers.** A relay that has read a round from its disk acknowledges only once a majority of keepers hold
its enrollment; the tally's disk used to suffice, and a run after a crash waited for nothing. A counting run that sees a foreign enrollment adds a start claim, a
downtime from a checkpoint that all vectors share, so the existing comparison refuses the second. A copy without a source claims nothing and costs no round.
The claim is sent on a status, not on the first tick, whose arrival depends on its events.

## Price

- A restarted relay's sources wait while half of the keepers are down, not only while the tally is. With 2 keepers that is one.
- A relay that crashes, hears nothing from the tally, and restarts again after a round's start loses that round.
- A tally whose clock (now [the median](#one-wrong-clock)) is behind delays each round's first acknowledgments by as much. One that is ahead excludes relays that start within its error of the round's start.
- The review noticed that a dishonest tally could thereby make sources hold raw events for their whole retention time. The relay now gives up the round after a minute and
  answers its ticks as not counted. A relay whose clock is more than a minute ahead, or every relay of a tally that is so far behind, therefore loses the round.
  The first version decided on a stale status after a long pause, or after the tally's clock had been corrected. Restarting the minute after each pause left it unbounded. It now counts only time in which the relay runs, and the tally announces a step.

## What cannot be closed

Take two histories that look alike to the reporting run and to every collector. In one, another run acknowledged events; in the other, none did and the relay
has to be included. A rule must then lose those events, exclude the sound relay, or have withheld the acknowledgment.

| Case | The sound history that looks the same | What closing it would cost |
|---|---|---|
| A run with an empty disk cannot enroll, and a checkpoint is restored over it | A clean stop across the round's start | No acknowledgments from a new relay while the collectors are down |
| One of two copies stops or is cut off before it sees the other | A crash in the enroll window, and a restart | The first option above |
| A copy of relay and source resumes a periodic checkpoint and reports first | A crash and a resume | A request to the keepers per acknowledgment |
| A disk is lost while most collectors' clocks are wrong | A restart before the round's start | The first option above |

## One wrong clock

Three cases needed only a restored disk and one wrong clock.

| Case | Fix |
|---|---|
| An epoch was the later of the relay's and the tally's time. One from a clock that was ahead lay outside a restored checkpoint's claim. | Epochs ignore the relay's clock. A checkpoint from before the first status then has an epoch near zero, and a claim from there would contradict every earlier run. Its claims are withdrawn, which is safe because the next run must have begun before the start. A review found the exception: two copies of such a checkpoint that has a vector share its start claim, and both acknowledged. That vector is now given up. |
| A source that a checkpoint lists as connected was taken to disconnect at the resume, by the relay's clock. If that was before the start, the relay did not wait for it. | The tally's clock dates the resume too. Nobody had thought of this case: the new simulated faults found it in 5 of their first 1,000 schedules. |
| The tally's clock was wrong. If it was over a minute behind, it also cost every round. | The time in a status follows the median of the collectors' clocks. No message changes, so released relays gain too. |

| Option for the time in a status | Outcome, by reasoning |
|---|---|
| The tally's wall clock plus the median of the ledger's offsets | Wrong from a step until the next poll, up to a minute. |
| The exact median at each moment | A step of any clock moves it by the others' skew, also backward, and epochs need order. |
| The monotonic clock, set to the median when over 0.5 s off (chosen) | A step of one clock changes nothing. |
| The same, but kept while any keeper agrees | Survives more wrong clocks, but a time that was once wrong stays so while a single keeper is. |
| Answer without a time until keepers have been heard | Released relays would read the zero as 1970, and take every run to have begun in time. The tally holds the request instead. |

A forward step of the wall clock looks like a suspended machine, whose monotonic clock stopped, so the tally then reads the keepers' clocks again.
The price: a tally that has just started or stepped gives no descriptor to a relay until a keeper answers, or two if the first disagrees.
A source that died during its relay's downtime costs the rounds up to the first run that gets a status. Epochs no longer have the relay's clock as a second
lower bound, which matters only with a tally of an earlier release whose clock is behind.

| Seeds 9,160,000 to 9,160,999 with `-faults 'disk is'` | Schedules with a violation |
|---|---|
| Earlier relay, the tally's wall clock | 43 |
| Earlier relay, the median | 5 |
| New relay, the tally's wall clock | 39 |
| New relay, the median | 0 |

With rounds of 240 s and a tally 70 s behind, three schedules published 0 of 17 rounds before and 6 of 6 after.

Still open:

- Most collectors' clocks are wrong. Seed 9110651 of an earlier generator lost events with two of three behind, the relay's too, and an old disk; it was 1 of 7,000 schedules
  with `-faults 'clock|disk|resumed'`. A majority that steps cannot be told from one that is being corrected. The simulation
  [counts this case](release-check-simulation.md#review-of-a6221b4-and-of-the-changed-checks) as an exemption.
- The median also makes two keepers with wrong clocks outvote a tally with a right one, which their clocks could not do before.
- An epoch that is ahead, from an earlier release or from a wrong majority, passes from checkpoint to checkpoint until that time has come. Lowering it would put the run inside its own claims.
- A hypervisor that stops both of the tally's clocks leaves the time behind until the next poll. Only a poll of the keepers for each status would show that.

## A crash soon after a descriptor

In seed 2003304 a pause delayed the periodic checkpoint, so a crash lost a round whose descriptor was 10 s old. The relay now checkpoints a status's new descriptors at once.
The liveness check used to excuse a crash within one interval and a second of a descriptor, and now excuses only one in that write.

## Ticks before their descriptor

Seed 12009058 gave a total that lacked two ticks, at c36c439 and also at 6ae4b6f. A relay's clock was 30 s ahead, so its source filed them under a round that was not described yet, and then ended without an acknowledgment.
The clock stepped back and the relay crashed. Its next run began before that round by every clock, and reported it. Without the crash the relay excludes itself, but the start log covered only described rounds.

| Option | Outcome |
|---|---|
| Exempt the case: the ticks were never acknowledged, and really occurred in another round | Rejected. The manual promises that they count by the relay's clock, or that it is excluded. |
| Append the round to the start log | Rejected. One tick with a clock in a later year would cost every round until then. |
| Save the latest tick while there is no descriptor | Rejected. That is a write per second for as long as a network has no rounds. |
| **Save the predicted start of that round in a file of its own, if it is ahead by the tally's clock** | At most one write per round, and none with a right clock and a reachable tally. It misses a relay that knows no descriptor at all, and a change of `round_duration` in between. |

A second reader found three faults in the first version, 6280522: it skipped a gap between two described rounds, it followed open ticks, whose timing depends on events, and two sources an hour apart made it write twice a second.
A crash in the last 65 s before the saved start costs that round, even if the clock was corrected long before.

## Open: a timely vector that looks late

Seed 15155 of the promise check lost one relay a round, with an exact total. It had crashed and enrolled a new vector before the start. The tally's disk then went back to a state between the two enrollments, just after the start,
and `isLateRestart` refused the second. A scripted reduction fails 3 of 3 at both 6ae4b6f and 49fa4aa. The checker is unchanged, and no option is built yet.

| Option | Objection |
|---|---|
| Accept a vector whose epoch precedes the start | A relay of the first release takes its epoch from its own clock, which is wrong in just the case that the rule is for. |
| A relay that has verified its start says so, with a withdrawn downtime | It works with every tally, but removes a second guard against wrong totals. It needs the simulation's counts for wrong clocks and copies first. |
| Ask the keepers when they first held the enrollment | It keeps the guard, but needs a new field and a stored time. |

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
