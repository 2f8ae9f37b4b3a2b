# `send` advised `--batch-id` for a changed file, and then dropped its new events

**Found by** an independent model, testing the clients.

**Symptom.** After status 3, a producer appended 50 events to a file of 100. The advised repeat with `--batch-id` exited with 0 in silence, and the total had 100.

**Cause.** An ID stands for one batch, so a repeat sends nothing if an earlier attempt has committed it. Only the Go client's documentation asked for the same events, whereas `send` advised the ID "after a change of the file".

**Fix.** The advice, the flag's help and the manual ask for the same events. Each command that succeeds with `--batch-id` says that events added since a commit are not counted.

**What remains.** A caller that gives one ID to other events still gets status 0. To notice that, the relay or the run directory would have to keep a size or a digest of each batch, which shows its events. A file's times do not help, because a job may write the same events again.

**Test.** `TestUndecidedBatchHasExitStatus3UntilItsOutcome`, for the two messages.
