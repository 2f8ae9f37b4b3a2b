# One chain of enrollments per relay and round

A relay now [stores its chain](bugs/keepers-forget-chain.md), and [continues it after a crash](bugs/crash-in-enroll-window.md) before the round's start.
Acknowledgments also wait for [a stored conflict](bugs/refused-copy-is-forgotten.md) and, in batch mode, for [a current status](bugs/uncounted-batch-and-reverted-disk.md).
A source that gets [receipts](bugs/source-keeps-unacknowledged-events.md) no longer keeps the events of its unacknowledged ticks.

## Problem

A total is silently low if one run of a relay acknowledges events and another reports the round without them. v0.1.0 had five mechanisms against that, most resting on clocks, and real binaries still failed:

| Fault, in rounds of 15 s | Events | Published |
|---|---|---|
| A relay is restored on a new machine, and the old one keeps running | 6,015 | 1,603 |
| The same, with traffic on both | 10,427 | 6,015 |
| A disk is reverted after a run while the tally was down (2 of 205 rounds under random faults) | 6,015 | 3,209 |

Its simulation exempted 1,162 sources with missing events in 20,000 schedules.

## Rule

Each enrollment lists its ancestors, keepers hold the first chain, and a run acknowledges only once a majority hold its enrollment. A run extends only its own chain or that of the checkpoint which it resumes,
so of two runs that diverge, at most one ever acknowledges. A refused run that has a source tells the tally, which excludes the relay. An exhaustive search, at the design stage, of one round with three runs, three keepers,
a revision and a keeper's old disk found no wrong total. `internal/relay/phase.go` has the states.

| Part | What only it catches |
|---|---|
| The chain | A restored disk in batch mode, where no gap shows the lost run |
| Acknowledging only once held | A run that no keeper has heard of. Its sources keep their ticks, and the next run counts them. |
| The same for ticks that are not counted | A run that gave up before it enrolled, and a restored disk that reports without its events (1 of 2,000 simulated schedules) |
| The conflict notice | Traffic on two machines, where the first chain's round is covered |
| Enrolling after the round is given up | The same copy: it starts mid-round, so it has a gap before it has a chain. The search had no such state. |
| Beginning a chain only with a source | Nothing unsafe, but a forgotten copy would win every round |

A round is sealed only once its enrollment is held, which keeps the states in one line. A checkpoint of a round without ticks has the chain but no vector, so a restart in the enroll window costs one layer, not two.

## Price

- A crash in the enroll window costs the next round too: 1 crash in 24 with the default schedule.
- The tally cannot tell a crash from a copy, so a crashed relay whose daemon returns is named `conflict`.
- A crash always costs its round. The thresholds allow 40% of relays to be missing, against an expected 3%.

Without tests, `internal/relay` went from 2,133 lines to 2,132. The choice of a tally's node and the pacing of requests, mostly new, have 245 more in `internal/failover`.

## Rejected options

All but the first three were in v0.1.0.

| Option | Outcome |
|---|---|
| Bind the checkpoint to its inode and change time | It catches `cp` but no snapshot, and loses a round whenever a directory moves. |
| Never resume | Every upgrade would cost a relay its day. |
| Refuse two enrollments that continue one checkpoint's layer | A checkpoint before the first tick has no layer, and the lost run could acknowledge before it enrolled. Ancestors and the wait for the keepers close both. |
| Epochs, with claims of downtime between them | Epochs came from the tally's clock, so an old disk with wrong clocks lost events (21 sources in 30,000 schedules). A new source, a returning one and a seal each needed another epoch. |
| Report a new vector only if the run began before the start, by the tally's clock, with a log of started rounds | One wrong clock broke it in 39 of 1,000 schedules until that clock followed the collectors' median. It then still needed a second file for rounds without a descriptor. |
| The tally refuses a new vector after the start | After its own disk was restored it excluded a sound relay (1 of 492 scenarios). |
| Start claims, sent when a status shows another run's enrollment | A copy that stopped or reported before that status went unnoticed: 1,483 sources in 30,000 schedules. |
| Periodic checkpoints | They saved the round after a crash, but allowed one source, kept raw events for the interval, and made a copy look like a resume. |

Making the ordinary enrollment the claim was rejected for v0.1.0 because of the first price above. It is what is built now.

## Uncounted ticks in batch mode

A relay without a descriptor acknowledges ticks as uncounted, and cannot enroll. After a crash, the next run began the round's first chain and reported 4 of 5 events. In continuous mode
the gap excludes that run. In batch mode the relay now stores the tick before it acknowledges it, and a later run gives up every round that starts by then. That costs one write per acknowledgment
outside a held round. Withholding the acknowledgment would need no file, but would keep raw events at the source for as long as the relay has no descriptor.

## What remains

Two runs from one memory snapshot share a chain, so only [the clock](clock-error.md) tells them apart. A copy that never reaches the tally before the other's report is unknown to every collector.
