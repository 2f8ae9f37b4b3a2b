# Open in part: the return of another collector can drop what was approved after a restore

**Found by** an independent model, testing [the redesigned reset](../reset-after-lost-nodes.md).

**Symptom.** A collector did not answer a restore. When it returned, the restored node reset again, and dropped the approvals since. `status` reported them as missing.

**Cause.** Only that collector had the ID of some lost command, so the first reset could not take it over.

**Fix.** A reset has an ID of its own, just above the highest that it knows, and it stands in for all lower IDs. One answering collector with the latest command thus suffices. The other collectors store a reset's ID too, so an image from before it resets again.

**What remains.** Only the silent collector has heard of the latest command.

**Failed attempt.** A reset's ID was 1,024 counts ahead, which covered that case too. Another model saw that it also covers the future: a directory that is restored in advance, and gets an approval, ignored the original's later withdrawal of that file. Only clocks tell whether the unknown command precedes the restore, so the node drops the approval in both cases.

**Tests.** `TestApprovalAfterARestoreOutlivesTheReturnOfAnotherCollector`, and for the other direction `TestStandbyCopyUndoesNoLaterWithdrawal` and `TestResetStandsInForNoLaterWithdrawal`. `TestApprovalAfterARestoreOutlivesTheReturnOfTheOnlyCollectorWithTheLatestID` is expected to fail.
