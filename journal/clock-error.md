# A round's clock error is the present offset plus every correction since its start

**Replaced** by [event streams](event-streams.md): the relay no longer tracks steps, and bounds two heartbeats by their uptime.

Later fixes replaced the charge for [runs that never heard the collectors](bugs/clock-error-hidden-by-reboot.md), adopted [a rule for sources of v0.1.0](bugs/clock-steps-of-untimed-source.md) and added [slews](bugs/slewed-clock-error.md). The simulation now omits no clock fault.

## Problem

Sources file events by the machine's wall clock, so a wrong clock moves events between rounds. The relay's bound on that had grown by one term per wrong total: the steps' total and net sum, the largest lead and lag,
time that the monotonic clock had missed, a catch-all offset, a list of steps for late descriptors, two fields of the checkpoint and a file for backward steps. Most were combined by their maximum, so two small errors of
different kinds could pass together, and a crash erased all but the last. Simulations kept finding new cases.

## Rule

The *offset* is the wall clock minus the collectors' time. A *correction* is a movement of the offset toward zero. A round's clock error is the size of the present offset plus all corrections since the round started,
by either clock. The relay stores the offset and the corrections in one record, and computes the error when it needs it. A late descriptor, a restart and a crash are then no special cases.

**Why that bounds the error.** Follow the offset from zero to its value at the round's start, through the round, and back to zero. That path falls as much as it rises, and each sum equals its movements toward zero, which is the rule's figure.

- An event of the round is filed elsewhere only within a lag after the start, or within a lead before the end. Other events are missing without a gap only if the offset fell while nobody recorded them, as in a reboot or a revert to a snapshot.
  The lag took a fall before it, the lead takes one after it, and the hidden gaps lie between. So the missing time is at most the measured gaps plus the falls.
- An event of another round is filed under this one only within a lead before the start, or within a lag after the end. That is at most the rises.

The path's length does not depend on the order of its parts. An offset that the relay learns late therefore costs what it would have cost at once.

| Evidence | Enters the record as |
|---|---|
| A step against the monotonic clock; a checkpoint from the future | A movement of that size |
| A reading of the collectors' time | The least movement that agrees with its round trip. A status must differ by over 0.5 s, or a change of the tally's node would add up. |
| A source's `step_ms` | A correction of that size at `stepped_at_ms`. Without the time, a late hello excluded a healthy relay from a later round. |
| An ID that begins before its predecessor's end | A correction of the overlap, as far as the record does not explain it |
| Downtime after runs that never heard the collectors | A correction of at most their uptime, which shrinks as sources cover that downtime |
| A corrupt record | The largest correction. Ignoring it gave a wrong total (seed 1,216,559). |
| A tick ahead of the wall clock | The round's `SourceLead`, which adds to the error: the tick's distance from the present or, after an outage and across a boundary, from the last moment without a backlog |

A correction from a day ahead would cost every round until that time, and rightly so while a source may wait there. It is moved back to the present once the required sources deliver current ticks.
The first version gave two wrong totals in 7,000 schedules of clock faults: it moved a correction back after a hello, before the backlog was read, and it spared the round of a source's open tick.

The relay reads the collectors' time before it seals, and before a clean stop. Without the second reading, a revert of 4 s and a reboot across the round's end gave a wrong total in the simulation.

| Option | Why not |
|---|---|
| The largest lead plus the largest lag | It bounds misfiled events, but not hidden gaps: two reverts of 1.5 s with a correction between them count as 1.5 s. |
| The total size of the steps | A step and its return count twice, and an offset without a step not at all. |
| Check the offset apart from the gaps | Twice the allowance could be missing. |
| Charge a round only with the part of a step that lies in it | A correction from its last second hides a shift of the whole round. So does one after its end, while the tally is down. |
| Accept any reading whose round trip allows a right clock | A pause of 4 s hides an offset of 3 s. |
| Repeat until the round trip is short | A tally that is 2 s late in the burst would exclude everyone. One repetition was kept: with two, and 2.5 s per request, a report took over 9 s. |
| Match a source's steps with those that the relay saw | A seen step could explain away an unseen one. A source repeats a step only when it reconnects, so counting it twice is rare. |

The rule overcharges in three ways: a forward step also leaves a gap, a step in the relay's downtime is both reported and read, and a jump of the collectors' agreed time counts as the relay's. That takes a majority of wrong clocks.

## Steps that nobody sees

A source of v0.1.0 reads only the wall clock. If that steps and steps back while the relay is down or paused, the source's lines equal those of a stall and a burst. Only their load differs, which must not decide inclusion.
At most the outage's length is misfiled, and only if the outage reaches a round's boundary.

Evidence remains, and now excludes the round, if the relay saw either step or the offset (also before a crash), if ticks are still ahead at its return, or if a step beyond 60 s changed the ID.
Ticks that are ahead counted only if the relay had noticed its pause first, and had not taken half a backlog for the whole. The simulation found the first (seed 1,208,748, a wrong total), and a reader the second.
Every reading of the clock now notices a pause, and a source counts as caught up only 2 s after one.
One trace is not used: a tick that is closed during its own second. A source that merely closes early would lose rounds by it, as that of the erasure tests did by a stricter charge of every lead.

The only rule for the rest is to charge a source that states no times with any backlog across a boundary. It was built and measured in the simulation's `relays` profile, where 35% of the relays have such sources:

| Schedules | Without that rule | With it |
|---|---|---|
| 2,000 with only clock steps around restarts, crashes and pauses | 15 wrong totals | 1, from the unused trace |
| 1,000 with only clean restarts and pauses | No healthy relay excluded | A healthy relay excluded in 81 |

It is not adopted, because v0.1.0 promises that such a relay counts, and restarts are far more common than two steps inside one. With the shipped schedule both effects need an outage across midnight that exceeds
`max_source_gap` (864 s) and not the source's `Retention` (900 s).

The simulation leaves out these schedules:

- With sources of v0.1.0, a wrong clock does not step again until the relay has seen the step or read the collectors' time, and has kept its disk since. For an offset beyond 120 s a running daemon suffices,
  unless the clock is behind and the relay has lost the preceding ID with its state. A correction waits for that or for the relay to run, and a new error or a revert is omitted.
  This also omits two steps in one outage whose ticks are still ahead at its end, which only unit tests cover.
- With current sources, the same holds only after a revert to a memory snapshot, while no daemon runs that will reach the socket.
- A relay's disk is not wiped or restored while a source of v0.1.0 holds an unacknowledged tick from before a correction.

A second reader found two earlier versions of this list too wide (model-labelled). They also omitted every unseen correction without a running daemon, and every loss of a disk after any clock fault.

## A lag that outlived its correction

A long poll bounds the offset only from above, and a round that is given up takes no reading of its own. A recorded lag beyond the allowance therefore survived a slew, or a correction in a downtime
followed by a slow status, and excluded every later round. A schedule with a wrong clock between two reboots showed it. A status that allows a smaller lag is now followed by one probe.
Taking the smallest lag that a status allows would instead charge a relay whose clock is slightly behind with a correction for each slow answer.

## Size

The package did not shrink. The rule's own file is as long as its predecessor, and the evidence from sources of v0.1.0 and the reading before a stop add over 100 lines.
