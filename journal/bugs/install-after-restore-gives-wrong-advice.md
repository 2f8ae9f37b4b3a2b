# `network install` after a restore advised waiting for lost nodes

**Found by** an independent model, testing the operator's tools.

**Symptom.** A keeper of three nodes had endorsed a successor that was never committed. After its restore, the runbook's installation exited with 1, and said to repeat it once the lost nodes answer.

**Cause.** A file without the endorsed successor is a withdrawal, which needs a majority.

**Fix.** An endorsement needs no majority for its withdrawal once the predecessor has a round from the successor's start on, because the tally can no longer commit it.

Before that, a keeper's node that has never started stores the command's ID at a majority of the tally's nodes instead. The silent nodes may still run, but the tally's `endorse` refuses a keeper whose nodes lack a stored ID. So the withdrawal has taken effect when the command exits with 0.

**Failed attempt.** At first only the message and the runbook changed, and said to repeat the command after the replacements.

**Not chosen.** Exit status 0 because the restore's reset has withdrawn the endorsement already. That holds only at the restored node.

**Cost.** Such a command in a trial restore withdraws for real, as it does for a keeper of one node.

**Tests.** `TestRestoredKeeperInstallsAFileWithoutItsEndorsementBeforeItsNodesAreReplaced` and `TestWithdrawalAtARestoredKeeperPreventsTheCommitBesideItsSilentNodes`. `TestRestoredNodeNeedsAMajorityOnlyToWithdrawAnEndorsementThatCanBeCommitted` now stops the tally to get its refusal. Another model planted a withdrawal that never needs a majority, and one that always does, and it failed for both.
