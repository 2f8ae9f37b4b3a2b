# Network files with different moves had one digest

**Found by** an independent model, following up other testers' leads.

**Symptom.** The runbook's comparison passed, and `status` named no file, while the tally dialed dead addresses.

**Cause.** A generation's digest omits addresses, so that a collector can move.

**Fix.** `ComputeDigestWithMoves` adds the moved keys and their addresses. `network show` prints it last, and siblings compare it. Until the generation has a result, `status` names a collector whose file has other moves.

**Failed attempts and rejected options.** A digest of all addresses would differ after each export.

**Cost.** None.

**Tests.** `TestFilesWithDifferentMovesPrintDifferentLastDigests`, `TestCollectorsNameAFileWithOtherMoves`.
