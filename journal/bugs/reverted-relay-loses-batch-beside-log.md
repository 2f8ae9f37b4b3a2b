# A relay that was reverted without its machine lost the batches since the snapshot

**Found by** the model that fixed [reverts of a machine](memory-snapshot-with-advancing-clocks.md), by reading.

**Symptom.** A relay's memory and registers were restored to those of 2 s before, and it was included with 10 of 20 confirmed events. Beside a daemon whose log is sent again, up to 11 minutes of batches could be missing.

**Cause.** No frame is then missing, and the relay has the state of one that was paused. The manual includes a paused relay whose daemon runs.

**Fix.** The kernel has not been reverted, so it is a witness. The process keeps a serial number in its memory and in a pipe, and compares both once a second. A restore in place leaves a later number in the pipe. A restore into a new process creates the pipe again, with another inode. Either costs the started rounds, and no pause can cause it.

**Not chosen.**

- Excluding every relay that is paused for over 5 s, or every such relay that has had a batch. The lost batch may be its first.
- A token in the run directory. That is a write to the disk each second, and the directory can be part of the snapshot.

**Not tested.** A real restore of a container: CRIU does not start on the test machine. The test gives the detector a new pipe instead.

**Cost.** Two descriptors, and three system calls a second. A container's live migration costs the round. A restore in place by less than a second can be missed.

**Tests.** `TestRevertOfOnlyTheRelayCostsTheRound` and `TestRestoreOfTheProcessIsCountedOnce`. With real processes, the restore above now excludes the relay.
