# Open: a relay that is reverted without its daemon loses the batches since the snapshot

**Found by** the model that fixed [reverts of a machine](memory-snapshot-with-advancing-clocks.md), by reading.

**Symptom.** In a unit test only: the report has the daemon's 60 events, and lacks a confirmed batch of 5.

**Cause.** The relay's container is reverted to a memory snapshot, with the follower of its daemon's log. The daemon runs on outside. The follower sends the log again, so no frame is missing, and the relay has the state of one that was paused. Only a batch of the lost execution is gone. Without a log, the sender has dropped those frames, which costs the round.

The tally's sequence numbers show a revert of three quarters of `max_source_gap` or more, unless the relay was cut off.

**Not built.**

- Excluding every relay that is paused for over 5 s. The brief allows that, so this is no proven limit. But a paused relay whose daemon runs is the common case, and the manual includes it.
- Excluding it only if it has had a batch. The lost batch may be its first, and its exclusion would show that it has had one.
- A token in the run directory that the relay replaces every second. That directory can be part of the snapshot.

**Test.** `TestRevertOfOnlyTheRelayBesideALog`, expected to fail.
