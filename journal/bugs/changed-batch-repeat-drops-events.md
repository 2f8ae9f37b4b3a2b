# A repeat with `--batch-id` and further events exits with 0, and drops those

**Open.** **Found by** an independent model, testing the clients.

**Symptom.** After status 3, a producer appended 50 events to a file of 100. The repeat with `--batch-id` exited with 0 in silence, and the total had 100.

**Cause.** An ID stands for one batch, so a repeat sends nothing if an earlier attempt has committed it. Only the Go client's documentation asked for the same events, whereas `send` advised the ID "after a change of the file".

**Changed, but no fix.** The advice, the flag's help and the manual ask for the same events. Each command that succeeds with `--batch-id` says that events added since a commit are not counted.

**Failed attempt** ([patch](../experiments/undecided-status-for-unverified-repeat.patch)). Such a repeat exits with 3, unless the run directory shows that its file is unchanged. That ends the wrong status.
But a right repeat of a job, or with `--batch-id-file`, can then never succeed, although v0.4.0 documents both. `TestKilledBatchIsRepeatedFromItsIDFile` and `TestFileCountsAgainAfterAnotherFormHasDecidedItsBatch` failed.

**Not built.** To compare the two inputs, the ID or a file would need a size or a digest of the first. The input has little entropy, so either shows the relay's count.

**Tests.** `TestRepeatWithAddedEventsSucceedsOnlyIfTheyCount`, expected to fail. `TestUndecidedBatchHasExitStatus3UntilItsOutcome` checks the two messages.
