# Open: the return of another collector can drop what was approved after a restore

**Found by** an independent model, testing [the redesigned reset](../reset-after-lost-nodes.md).

**Symptom.** A collector does not answer a restore. When it returns, the restored node resets again, and drops the approvals since. `status` reports them as missing.

It also drops an installed successor without a result. In seed 1103641 of `-profile commands`, a keeper refused the restored tally until it installed a forced successor. Its first answer then made the tally drop that successor, and no round followed. Another model found the same sequence at a keeper with an old disk, in seed 1134092.

**Cause.** Only that collector has the ID of some lost command, so the first reset could not take it over.

**Failed attempts.** [A reset got an ID of its own](../experiments/reset-covers-lower-ids.patch), which stood in for all lower ones. Other models showed twice that it then also covers the future. A directory that was restored in advance, and got an approval, ignored the original's later withdrawal, and rounds used the withdrawn file. That is worse, so both forms were reverted.

| The reset's ID | Covered a later withdrawal |
|---|---|
| 1,024 counts above the highest known one | After any restore |
| One count above it | After a restore and a `node replace`, which are two resets |

**Not built.** A bound that only IDs from other collectors raise.

**Tests.** `TestApprovalAfterARestoreOutlivesTheReturnOfAnotherCollector` is expected to fail. `TestStandbyCopyUndoesNoLaterWithdrawal` catches the first attempt.
