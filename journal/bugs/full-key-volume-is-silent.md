# A keeper with a full key volume stayed silent

Found by an independent model, testing keepers.

**How it showed.** It never voted, logged nothing, and its status blamed the tally.

**Cause.** Every error of the key directory became a refusal.

**Fix.** A failed write stops the node, as in the state directory. Any other error, such as a worker that cannot start, is logged and reported as `storage_failing` while it repeats.

**Cost.** None.

**Test.** `TestKeyErrorsStopTheNodeOrAreReported`, `TestFailedWriteOfABindingStopsTheNodeAndNamesTheError`, `TestFailedWriteOfWorkerIsStorageError`.
