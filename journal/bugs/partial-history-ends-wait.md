# A copy of a partial history ends the wait for the earlier rounds

**Found by** an independent model, testing recent fixes.

**How it showed.** A wholly new generation [lacked the earlier rounds](round-list-awaits-departed-collectors.md). The one keeper that was restored with them died when one collector had fetched 2 of 14, and another had not polled it. All others answered 404 for published rounds until it returned.

**Cause.** From the code: the collector without an [announcement](round-denied-during-history-fetch.md) copies the two rounds, takes them for the history, and claims it. That claim ends the wait of the others.

**Why it is open.** No fix was tried. One remains: a node tells its peers that it is still waiting, and rounds from such a peer end no wait.

**Cost.** None, since nothing has changed.

**Test.** `TestCopyOfAPartialHistoryDoesNotEndTheWait`, expected to fail.
