# A replacement or a restore undid a withdrawal that one node had missed

**Found by** reading, after an independent model had shown [the same for a restore](restore-revives-withdrawn-approval.md). Another model, testing the operator's tools, showed the last two symptoms.

**Symptom.** Two of three nodes stored a withdrawal while the third was down. One or both lost their disks, and `node replace` copied the third. The collector signed the withdrawn file. Of the same kind:

- An endorsement that followed the backup, or was repeated after it, survived a restore at the stale node.
- A restore brought back an installed successor that the operator had withdrawn.
- A restore's merge overwrote an address that had been edited in a sibling's network file.
- After a restore, a returning sibling followed a withdrawn roster that the backup preceded.
- After a restore, a replacement that started late dropped a confirmed approval at every node.

**Cause.** `node replace` copied pending decisions without reading the other nodes. The restore's rules were local to the restored node, and guessed from the order of copies what preceded the restore.

**Fix.** [One rule](../reset-after-lost-nodes.md) for both commands, with its options and its cost.

**Wrong guess.** This file used to demand that a replacement drop nothing while another node is merely stopped. That node may hold the only copy of a withdrawal, so one lost disk suffices for the bug.

**Tests.** `TestLossOfTheNodesWithAWithdrawalRevivesNoDecision`, `TestLossOfOneNodeKeepsTheLatestDecision`, `TestApprovalBeforeTheStartOfAReplacementSurvivesAnEarlierReset`, `TestResetKeepsAnAddressThatWasEditedAfterTheBackup`, `TestResetKeepsASuccessorWithAResult`, `TestRestoreKeepsAnInstalledSuccessorOnlyOnceItHasAResult`, `TestSiblingDoesNotFollowARosterThatPrecedesARestore`. The simulation's oracle now keeps withdrawals of files and endorsements across every fault but an old disk.
