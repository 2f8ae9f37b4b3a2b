# `network install` after a restore advised waiting for lost nodes

**Found by** an independent model, testing the operator's tools.

**Symptom.** A keeper of three nodes had endorsed a successor that was never committed. After its restore, the runbook's installation exited with 1, and said to repeat it once the lost nodes answer.

**Cause.** A file without the endorsed successor is a withdrawal, which needs a majority.

**Change.** The status stays 1: the silent nodes may run, and a withdrawal that exits with 0 must have taken effect. The file is stored in any case. The message and the runbook now say to repeat the command after their replacement. No test was added.
