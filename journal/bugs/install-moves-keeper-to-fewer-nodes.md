# `network install` moved a keeper to fewer nodes

**Found by** an independent model, testing the operator's tools.

**Symptom.** `endorse` refused the file, but `install` took it, and an open round was aborted.

**Cause.** Only `propose` and `endorse` called `checkMoves`.

**Fix.** `install` applies it to each successor that has not started and is not committed.

**Cost.** None.

**Tests.** `TestInstallationRefusesAMoveToFewerNodes`.
