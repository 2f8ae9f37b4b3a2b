# A restore revived an approval that rounds had retired

Found by three independent models in turn, each testing the previous fix.

**How it showed.** A keeper approved epsilon 8 and made a backup. Rounds then used a later file. After a restore the keeper signed rounds with epsilon 8, if rounds had returned to the backup's file in use, or if the tally asked before the keeper had recorded the later file.

**Cause.** A node retired approvals only by the latest open round, some time after it began to sign. The ledger ignored the files of published rounds altogether.

**Fix.** Every round that the collector has signed retires approvals, in order, whether or not this node saw it happen. At each start a node fetches the rounds since the last one that it has applied, and applies them.
Until then it signs only the files of the latest round. A file that the log lacks was approved after all of the log, so it retires all of it. This also covers an old disk and a stale sibling, which have no mark of a restore.

- Commands between a restore and the start are exempt, since no node can tell whether they followed the missed approval. With `[follow_roster]`, those for a [roster that the rounds have replaced](repeated-approve-revives-retired-roster.md) are not.
- Each command records the last round that its node had applied. The model test showed that a second stale node could otherwise supply an older approval afterwards.
- A roster that is followed after the start is exempt too, and a sibling that has applied the same round confirms what still counts.
  An independent model showed that without these, a node that had missed one roster retired the next, and the loss of another node then stopped all rounds. Another showed the same after a missed rollback.
  A node that still lacks an approval of its sibling reports `nodes_differ`.
- If the latest round's roster is not at this node, no roster is approved until a sibling or the operator supplies it.

**Failed attempts.** The first version skipped the rounds of v0.1.0, so a backup of that release kept what they had retired (`TestFileHistoryHasRoundsOfFormatVersion1`).
Three patches guessed from the latest file alone which part of the log it had retired. Suspending every pending approval of a backup would also cover the limit below, but loses a confirmed approval, which [was a bug of its own](restore-reverts-approval.md).

**Limits.** A backup that precedes a withdrawal equals one that no withdrawal followed, so without a sibling the operator must repeat it; `restore` lists the pending approvals. The history is what the tally and a majority of the other keepers supply.
An old disk can [refuse a recent rollback](old-disk-refuses-rollback.md).

**Cost.** A start reads the summaries of the rounds since the previous start or change. A change of files waits for that, and for the catch-up.

**Test.** `TestNodeRetiresWhatTheRoundsThatItHasMissedHaveRetired`, `TestNodeThatHasMissedARosterKeepsTheNextOne`, `TestRosterInUseCountsOnceASiblingSuppliesIt`, `TestNodeThatHasMissedARollbackKeepsTheNextRoster`, `TestNodeNamesAnApprovalThatOnlyItsSiblingHas`, `TestNodeThatAwaitsItsHistorySignsOnlyTheFilesOfTheLatestRound`, `TestRandomCommandsReviveNoApproval`.
