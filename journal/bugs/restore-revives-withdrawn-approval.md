# A restore revived a withdrawn approval

**Found by** an independent model, reviewing the documented limits, and another that used a backup of v0.3.0.

**Symptom.** A keeper approved epsilon 8, made a backup and withdrew. After a restore it signed rounds with epsilon 8. A backup of v0.3.0 also revived a file that rounds had used and retired, since that release's descriptors have no versions.

**Cause.** A restore kept pending approvals, because a backup [cannot show a later withdrawal](restore-revives-retired-approval.md). But the node knows that it is restored, and nothing obliges it to sign.

**Fix.** A restore marks each pending entry as unconfirmed, and such an entry approves nothing unless rounds use its file. The restored node also marks what it learns from its first copy of each sibling, and the mark spreads to the siblings. A pending endorsement is dropped under the backup's version, which [merges to a withdrawal](restore-uninstalls-successor.md). `[follow_roster]` would approve a withdrawn roster again, so one that was signed before the restore and is not in use waits for a person.

**Failed attempts and rejected options.**

- The first version deleted the pending entries. `TestRandomCommandsReviveNoApproval` then failed in 4 of 24 schedules: a later command for such a file no longer counted as a repetition, and so withdrew nothing at a sibling.
- The second let any sibling's copy remove the mark, taking it for the present state. An independent model, testing that fix, showed a revival by the node that the withdrawal had been allowed to miss.
- Telling a sibling's earlier entries from later ones by their time dropped a new approval from a node whose clock was behind, in 5 of those 24 schedules.
- The second version also kept the first file of any collector that had signed no round. That model showed a keeper that joined a running network, and signed its withdrawn first file. Now such a collector keeps only the file that was in use at its approval.

**Cost.** One command per file or successor that is still pending, also if healthy siblings had it. Before a network's first round, the first valid file counts as the one in use, and is kept. An image of a disk is no restore, and still has its approvals. So has a stale node from which the lost majority is replaced without a backup, and its endorsement if that followed the backup.

**Tests.** `TestRestoreDropsThePendingApprovalsOfASiblingToo`, `TestRestoreDropsThePendingEndorsementOfASiblingToo`, `TestRestoredIncomingCollectorKeepsOnlyTheFileThatWasInUse`, `TestRestoredCollectorFollowsAnEarlierRosterOnlyOnceRoundsUseIt`, `TestRestoreKeepsTheFilesInUseAndDropsThePendingOnes`. The simulation's oracle now keeps withdrawals across a restore.

[One rule](../reset-after-lost-nodes.md) has since replaced this fix. It also covers replacements, and endorsements that follow the backup.
