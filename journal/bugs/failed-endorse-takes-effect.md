# A failed `network endorse` or `approve` had taken effect

Found by an independent model, testing the operator's tools.

**How it showed.** The tally exited 1 with "permission denied", and relays followed the successor. A full disk did the same to `approve`. An interrupted endorsement could not be repeated.

**Cause.** Each command replaced several files one by one, and the tally checked the file before adding its own signature.

**Fix.** `ReplaceFiles` writes and syncs every new content before the first rename, and a later error names what has changed. An approval is one file. The endorsement is idempotent.

**Cost.** None.

**Test.** `TestEndorsementThatCannotWriteItsFileChangesNothing`, `TestFailedWriteReplacesNoFile`.
