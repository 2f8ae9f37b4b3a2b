# A backup with a replaced successor stopped rounds, and misled the other collectors

**Found by** an independent model, testing the operator's tools.

**Symptom.** A keeper's backup had a committed successor that could not run, and that was replaced since. After the restore no round ran. The others answered 503, and were told to change their network file.

**Cause.** A node fetched a generation in which it had signed a result only if that extended its list.

**Fix.** Such a generation also replaces one without a certificate. The node's signature shows that its operator had installed it.

**What remains.** Until the replacement has a result, the files just differ, and [the runbook](../../docs/runbooks.md#a-successor-cannot-run) applies.

**Test.** `TestNodeReplacesASuccessorWithoutACertificateByOneWithItsResult`.
