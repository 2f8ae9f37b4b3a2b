# A restored keeper of one node stayed replaced by its dead copy

**Found by** an independent model, testing the operator's tools.

**Symptom.** A keeper was resumed at a new address, and lost again. Restored from the same backup at the first address, it called itself replaced, and no round ran.

**Cause.** Only `restore --address` signed a membership that supersedes the moved node's.

**Fix.** Every restore of a collector of one node asks the others for its address, and signs its own if nothing runs at theirs. If that node runs, the restore says so and succeeds, since it may only test the backup. It signs nothing if they report a successor that has moved the collector since.

**Cost.** A restore waits up to 3 s for a collector that does not answer. If none answers, it still needs `--address`.

**Tests.** `TestRestoreReturnsToTheAddressOfItsBackupUnlessTheMovedNodeRuns`, `TestRestoreDoesNotReturnToAnAddressThatPrecedesASuccessorsMove`.
