# `storage_failing` cleared itself on a disk that stayed full

Found by an independent model, testing relays.

**How it showed.** 40% of the statuses were clean, and a restart at such a time cost the round.

**Cause.** Any successful operation, even the removal of a missing file, cleared the error. Nothing repeated a failed write.

**Fix.** Every 10 s after an error, the relay writes each file that a restart needs. Only the success of all clears it.

**Cost.** None.

**Test.** `TestStorageProblemLastsUntilEveryFileIsWritten`.
