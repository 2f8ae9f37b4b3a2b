# A restore revived a withdrawn approval

**Found by** an independent model, reviewing the documented limits, and another that used a backup of v0.3.0.

**Symptom.** A keeper approved epsilon 8, made a backup and withdrew. After a restore it signed rounds with epsilon 8. A backup of v0.3.0 also revived a file that rounds had used and retired, since that release's descriptors have no versions.

**Cause.** A restore kept pending approvals, because a backup [cannot show a later withdrawal](restore-revives-retired-approval.md). But the node knows that it is restored, and nothing obliges it to sign.

**Fix.** A restore marks each pending entry as unconfirmed, and such an entry approves nothing. Nodes merge that mark by conjunction, so a sibling with the present state removes it, and one without the entry inherits it. A round that uses the file removes it too. A pending endorsement is dropped with its decision, so that any sibling's prevails. `[follow_roster]` would approve a withdrawn roster again, so one that was signed before the restore and is not in use waits for a person.

**Failed attempts and rejected options.** The first version deleted the pending entries. `TestRandomCommandsReviveNoApproval` then failed in 4 of 24 schedules: a later command for such a file no longer counted as a repetition, and so withdrew nothing at a sibling. Clearing only the endorsed successor would leave two decisions with one version, which merge to a withdrawal.

**Cost.** One command per file or successor that is still pending. Before the first round, the first valid file counts as the one in use, and is kept. An image of a disk is no restore, and still has its approvals.

**Tests.** `TestRestoreDropsAPendingApprovalAndWithdrawsNoneAtASibling`, `TestRestoreDropsAPendingEndorsementAndWithdrawsNoneAtASibling`, `TestRestoredCollectorFollowsAnEarlierRosterOnlyOnceRoundsUseIt`, `TestRestoreKeepsTheFilesInUseAndDropsThePendingOnes`. The simulation's oracle now keeps withdrawals across a restore.
