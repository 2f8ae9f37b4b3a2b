# A copy of a partial history ends the wait for the earlier rounds

**Found by** an independent model, testing recent fixes.

**How it showed.** A wholly new generation [lacked the earlier rounds](round-list-awaits-departed-collectors.md). The one keeper that was restored with them died when one collector had fetched 2 of 14, and another had not polled it. All others answered 404 for published rounds until it returned.

**Cause.** The collector without an [announcement](round-denied-during-history-fetch.md) copied the two rounds, took them for the history, and claimed it. That claim ended the wait of the others.

**First fix.** Only earlier rounds that a node had at its start, or a complete fetch from a peer that claimed the history, ended its wait. A node that restarted with the partial copy still claimed the history, because a copy of 2 of 14 rounds and a history of 2 rounds left the same state directory.

**Fix.** A node stores [which periods it knows completely](../complete-ranges.md), and only a finished fetch adds one.

**Test.** `TestCopyOfAPartialHistoryDoesNotEndTheWait`, `TestRestartWithAPartialHistoryDoesNotEndTheWait`, `TestRestartedNodeDoesNotDenyAnOlderRoundThatAPeerHasAnnounced`.
