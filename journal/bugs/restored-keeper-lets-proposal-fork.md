# A restored keeper's answer lets a proposal drop a fully endorsed successor

**Found by** an independent model, testing the fix for [dropped final successors](new-tally-drops-final-successor.md).

**How it showed.** All collectors endorsed a successor whose new keepers had not started. The tally stopped, and a keeper was restored from a backup that preceded its endorsement. Before it had repeated that, another keeper proposed a new tally, and some relays installed the file. The tally returned, and rounds had two results.

**Cause.** `isSuccessorAbandoned` takes a keeper that lacks the successor for one that has never endorsed it.

**Fix.** None, and none was built. The keepers cannot tell two executions apart: in one the restored keeper and the tally have endorsed after the backup, and in the other neither has. Refusing in both [puts an abandoned successor in force](started-successor-cannot-be-withdrawn.md) in the second. Disregarding the answer of a keeper whose signature is in the proposer's file remains to try, but covers only earlier signers, and so not this case.

**Cost.** None.

**Test.** `TestRestoredKeepersAnswerDropsNoFullyEndorsedSuccessor` is expected to fail.
