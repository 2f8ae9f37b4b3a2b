# Relay restarts and restored disks

## Problem

A relay that resumes from a checkpoint claims that it missed nothing. If the checkpoint comes from a backup, a run in between may
have counted and acknowledged events. A long-lived source exposes that, because it says which ticks it has discarded. A source
such as `kalcount send`, which began and ended in the lost run, leaves no trace on the relay.

## Options

| Option | Outcome |
|---|---|
| The tally refuses two enrollments that continue one checkpoint layer (the starting design) | Three holes found on paper. A checkpoint written before a round starts has no layer in that round. The lost run may acknowledge before its enrollment arrives. A periodic checkpoint is legitimately resumed without the live run ever extending it. |
| Bind the checkpoint to its inode and change time | Catches `cp`, not a block-level snapshot, and loses a round whenever a state directory moves. Rejected. |
| Never resume; exclude the relay | Safe, but a release day on which a sixth of the relays upgrade would lose the round. Rejected. |
| Epochs and claimed downtimes in the enrollment header (chosen) | Independent of layers, so it covers rounds that start during the downtime. Keepers check it too, so it survives a replaced tally. |

To close the second hole, a resumed relay withholds acknowledgements until the tally has stored its enrollment. It still counts.
The price: `kalcount send` waits if the relay has just restarted and the tally is down at the same time. It now waits for a majority of keepers:
see [lost-acknowledgments.md](lost-acknowledgments.md).

## Periodic checkpoints are off by default

They gain a relay's round after a crash of its process. They cost one mask layer (a child process and six encapsulations) and one
fsync per interval, the source holds raw events for the whole interval instead of about a second, and only one source can be
connected. The thresholds already allow 15% of relays to be missing, against an expected 3%, so the default is the one that keeps
fewer raw events.

## Side channels that shaped the code

- A first draft ignored empty ticks when it decided that a late descriptor or a gap costs the round. Whether a relay reports would
  then tell the tally whether it had traffic. Every such decision now depends on times alone, and so does the `counted` flag.
- The report would leave a few milliseconds later after a busy last second. Sealing on a grid of a hundredth of the grace period
  hides that, and costs 50 ms of turnaround with a 5 s grace period.
- A relay that crashes and restarts with its clock set back would believe that it ran from before the start. It therefore records
  the round in which it has started to count, at the first tick, full or empty.
