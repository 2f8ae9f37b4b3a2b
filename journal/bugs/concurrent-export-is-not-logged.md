# An export that waited at its prompt deleted another's line from the log

**Found by** an independent model, testing privacy.

**Symptom.** Two exports both exited with 0, and `audit-exports.log` had one line.

**Cause.** The command read the log before its prompt, and wrote that copy back afterwards.

**Fix.** It reads the log again after the prompt, under the directory's lock.

**Cost.** None.

**Tests.** `TestAuditExportLogsAnExportThatEndsDuringItsPrompt`.
