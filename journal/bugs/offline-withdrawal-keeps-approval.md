# A withdrawal at a restored node withdrew nothing if no other collector answered

**Found by** an independent model, testing the operator's tools.

**Symptom.** Before a restored keeper's start, its operator approved a higher epsilon, and then the file in use while the others were unreachable. The command exited with 0, and rounds used the higher epsilon.

**Cause.** An approval withdraws others only if its file was approved before or is in use. The backup preceded that file, and only the other collectors' answers had named it.

**Fix.** Each entry records the file that was in use at its command. A file that any entry names so counts as approved before.

**Test.** `TestWithdrawalWithoutAnyAnswerKnowsTheFileInUseFromTheLog`.
