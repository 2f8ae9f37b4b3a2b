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

## A returning node removed a later installation

**Found by** the same model.

**Symptom.** After a restore and a replacement, `network install` exited with 0. The third node returned with a command that the backup lacked, and all three dropped the successor.

**Cause.** The restored node repeated that command's version, so the two decisions looked concurrent.

**Fix.** A command raises the count of each reset's writer to 2. Such a decision prevails over one that has no command after that reset. A decision also lists the successors that its commands have withdrawn, and those prevail in turn: the restored node may have been the one that was cut off. Approvals have the same two rules.

**Not chosen.** Letting the later command prevail only if it has read a majority. The runbook installs the network file before the first start.

**Tests.** `TestCommandAfterARestorePrevailsOverAReturningNode`, `TestWithdrawalPrevailsOverAConcurrentCommandAtARestoredNode`, `TestDecisionsConvergeAfterRandomCommandsAndResets`.

## Two faults of these fixes

**Found by** an independent model, testing them.

**Symptoms.** A returning node merged once without being polled. It then overrode a withdrawal that had exited with 0, and the tally committed the successor. And `restore --sibling` beside two running nodes dropped their decisions.

**Causes.** The merge gave the later decision the stale node's count of slot 0, which the restored node had yet to reach. The restore read its siblings before it had their addresses.

**Fix.** Each reset gives the slots new writers, so no count is used twice, and a decision that has lost leaves no count behind. `--sibling` applies first. A reset says that it also ends what is pending at other nodes.

**Tests.** `TestStaleNodeIncludesNoLaterCommandOfARestoredOne`, `TestRestoreReadsTheSiblingsThatItsBackupPrecedes`.
