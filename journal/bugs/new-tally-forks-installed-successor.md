# A proposal of a new tally drops a successor that was installed without endorsements

**Found by** an independent model, testing the fix for [dropped final successors](new-tally-drops-final-successor.md).

**How it showed.** Every collector and relay installed a successor, and the tally stopped before its start. A proposal of a new tally dropped that successor. A removed keeper returned and no round ran, or the tally returned and rounds had two results.

**Cause.** `isSuccessorAbandoned` took a pending successor without the proposer's signature for abandoned. An installed successor runs without endorsements, and `network install` of an earlier copy removes a signature that exists elsewhere.

**Fix.** [No successor](new-tally-drops-partly-endorsed-successor.md) is abandoned before its start, so `propose` refuses.

**Cost.** That keeper can propose a new tally only after the successor's start. No round runs meanwhile.

**Test.** `TestNewTallyFollowsASuccessorThatWasInstalledWithoutEndorsements`.
