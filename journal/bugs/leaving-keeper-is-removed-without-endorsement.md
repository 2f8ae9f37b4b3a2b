# A proposal of a new tally keeps a removal that the removed keeper has not endorsed

> Fixed by [the commit point of a successor](../successor-commit-point.md), which replaces the mechanism below. A partly endorsed successor is not in the chain, so no proposal inherits it. `TestNewTallyKeepsAKeeperThatHasNotEndorsedItsRemoval` asserts it.

**Found by** an independent model, testing the fix for [abandoned successors](started-successor-cannot-be-withdrawn.md).

**How it showed.** Two keepers endorsed the removal of the third, which did not. The tally was lost. After the start, their proposal of a new tally extended that successor, and so lacked the third keeper.

**Cause.** After the start, `isSuccessorAbandoned` counts only the answers of keepers that are in the successor.

**Fix.** None, and none was built. The successor can run without the removed keeper. The keepers cannot tell an execution in which the tally and the relays have run `network install` on it from one in which they have not, and dropping it in the first gives two generations with one number. `network show` lists the removal, and each operator must still install the file.

**Cost.** None.

**Test.** `TestNewTallyKeepsAKeeperThatHasNotEndorsedItsRemoval` is expected to fail.
