# A stopped node's clock could undo the withdrawal of a successor

Found by the model that fixed [the same mistake in approvals](wrong-clock-reorders-approvals.md), looking for it elsewhere.

**How it showed.** In a test, a stopped node of a keeper endorsed a successor with a fast clock, and the operator then withdrew at its sibling. The first node's file replaced the sibling's, and the tally's `endorse` took the withdrawal for outdated.

**Cause.** The network file with the higher revision, a clock reading, prevailed.

**Fix.** A revision lists the commands that its node knew, among them those of the siblings that answered. A node copies a file whose command knew its own. Of two concurrent files, only the common generations remain, unless one is fully endorsed or has a round.

**Failed attempts.** In the first version, a revision of v0.2.0 from a fast clock prevailed over later commands. Making all of that release's revisions concurrent then let a node that had merely been down
drop an endorsed successor, as an independent model showed. So two commands that both ran under v0.2.0 keep the order of their clocks, which is what that release promised.
The first version also spared a generation with a round only after its start, so a returning node stopped rounds, as an independent model showed.

**Cost.** An endorsement that is concurrent with another `network install` must be repeated, which the tally's `endorse` says. The revision file has further numbers.

**Test.** `TestStoppedNodeUndoesNoWithdrawalOfASuccessor`, `TestRevisionOfAnEarlierReleaseUndoesNoWithdrawal`, `TestNodeThatWasDownUnderAnEarlierReleaseCopiesTheSuccessor`, `TestConcurrentFileDropsNoFinalEndorsement`, `TestConcurrentFileDropsNoGenerationThatHasARound`.
