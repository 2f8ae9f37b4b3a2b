# `network install` after a restore advised waiting for lost nodes

**Found by** an independent model, testing the operator's tools.

**Symptom.** A keeper of three nodes had endorsed a successor that was never committed. After its restore, the runbook's installation exited with 1, and said to repeat it once the lost nodes answer.

**Cause.** A file without the endorsed successor is a withdrawal, which needs a majority.

**Fix.** An endorsement needs no majority for its withdrawal once the predecessor has a round from the successor's start on, because the tally can no longer commit it.

Before that the status stays 1: the silent nodes may run, and a withdrawal that exits with 0 must have taken effect. The file is stored in any case. The message and the runbook now say to repeat the command after their replacement.

**Test.** `TestRestoredNodeNeedsAMajorityOnlyToWithdrawAnEndorsementThatCanBeCommitted`.
