# A second repeat of a batch excluded a restarted relay

**Found by** an independent model, testing the clients.

**Symptom.** Two batches were undecided at a clean restart. Repeating them as A, A and B gave status 0 three times, and the relay was excluded.

**Cause.** A checkpoint has only the XOR of the unconfirmed IDs, and the next run applied each confirmation to it. So did one of a batch that had been confirmed before the restart.

**Fix.** The run keeps the IDs that it has applied, and ignores a second confirmation. The sum is settled once it is the XOR of any of the first 32.

**What remains.** A needless repeat still costs the round if the relay restarts again before the last undecided batch is repeated. A stored list would avoid that, and show the number of batches.

**Test.** `TestRoundIsReportedOnlyIfEachBatchIsConfirmed`, whose row "repeated twice after a restart" fails without the fix.
