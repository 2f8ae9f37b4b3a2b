# After an overlap, `send FILE` exited with 0 and counted nothing

**Found by** the control of an independent model's script for another bug.

**Symptom.** 100 commands for one file started together. One committed, a few got status 3, and about 95 exited with 0. The file counted once, and so it did at every later command.

**Verdict.** That is a wrong total. The status 0 promises that the command's batch counts, and v0.4.0 counted the file once for each. A program that sends one constant file from several processes lost its events for good, with only a line on standard error.

**Cause.** After [an overlap](repeated-send-counts-twice.md), a command for the unchanged file is either the repeat that a refused command is owed, or a new batch. `send` cannot tell, and answered as for a repeat.

**Fix.** Such a command exits with 3, which is true of both, and says to stop or to `touch` the file. So exactly one command exits with 0 for each time that the file counts.

**Not chosen.** With status 1, a caller may send a copy, which counts twice. Counting each overlapping command, as v0.4.0 did, doubles the file of `send FILE && rm FILE` when cron starts it again during an outage.

**Cost.** A loop that repeats after every status 3 does not end by itself, if another command has committed its file and nobody removes or changes that. It was so already for an ID that the relay has forgotten.

**Tests.** `TestEveryRepeatAfterAnOverlapCountsNothingUntilTheFileChanges` and `TestRepeatAfterAnOverlapCountsNothingOnAFullDisk` now expect the status 3, and the same events as before.

**Check.** Another model made `send` ignore the mark of an overlap, and both tests failed.
