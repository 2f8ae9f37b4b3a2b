# Open: the return of another collector can drop what was approved after a restore

**Found by** an independent model, testing [the redesigned reset](../reset-after-lost-nodes.md).

**Symptom.** A collector does not answer a restore. When it returns, the restored node resets again, and drops the approvals since. `status` reports them as missing.

**Cause.** Only that collector has the ID of some lost command, so the first reset could not take it over.

**Rule that would narrow it** (not built). A reset covers every ID below the highest that it takes over. That does not help if no collector answers.

**Test.** `TestApprovalAfterARestoreOutlivesTheReturnOfAnotherCollector`, expected to fail.
