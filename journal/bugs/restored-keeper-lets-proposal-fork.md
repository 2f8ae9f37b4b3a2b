# A restored keeper's answer lets a proposal drop a fully endorsed successor

> Fixed by [the commit point of a successor](../successor-commit-point.md), which replaces the mechanism below. Both successors share a collector, and no peer's answer decides. `TestReturningTallyAndItsReplacementPublishOneResultPerRound` asserts it.

**Found by** an independent model, testing the fix for [dropped final successors](new-tally-drops-final-successor.md).

**How it showed.** All collectors endorsed a successor whose new keepers had not started. The tally stopped, and a keeper was restored from a backup that preceded its endorsement. Before it had repeated that, another keeper proposed a new tally, and some relays installed the file. The tally returned, and rounds had two results.

**Cause.** `isSuccessorAbandoned` takes a keeper that lacks the successor for one that has never endorsed it.

**Fix.** `propose` [drops no pending successor](new-tally-drops-partly-endorsed-successor.md). After the start, it disregards a keeper that the successor removes.

**Why the rest is open.** After the start, the answer of a restored keeper that the successor keeps still lets a proposal drop it. Nothing was built for that. The keepers cannot tell two executions apart: in one the restored keeper and the tally have endorsed after the backup, and in the other neither has. Refusing in both [puts an abandoned successor in force](started-successor-cannot-be-withdrawn.md) in the second. Disregarding the answer of a keeper whose signature is in the proposer's file remains to try, but covers only earlier signers, and so not this case.

**Cost.** A lost tally's replacement waits for the pending successor's start.

**Test.** `TestRestoredKeepersAnswerDropsNoFullyEndorsedSuccessor`. `TestRestoredKeepersAnswerDropsNoFullyEndorsedSuccessorAfterItsStart` is expected to fail.
