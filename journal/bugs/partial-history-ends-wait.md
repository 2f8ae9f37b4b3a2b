# A copy of a partial history ends the wait for the earlier rounds

**Found by** an independent model, testing recent fixes.

**How it showed.** A wholly new generation [lacked the earlier rounds](round-list-awaits-departed-collectors.md). The one keeper that was restored with them died when one collector had fetched 2 of 14, and another had not polled it. All others answered 404 for published rounds until it returned.

**Cause.** The collector without an [announcement](round-denied-during-history-fetch.md) copied the two rounds, took them for the history, and claimed it. That claim ended the wait of the others.

**Fix.** Only earlier rounds that a node has at its start, or a complete fetch from a peer that claims the history, end its wait.

**Why the rest is open.** A node that restarts with the partial copy still claims the history. Two executions leave the same state directories and messages. In one, the node has copied 2 of 14 rounds from a holder that is now down. In the other, only 2 rounds exist, every collector is restored with them, and each restarts before it has reached all others. Waiting is right in the first, and never ends in the second. Telling them apart needs a stored record of where the rounds came from, which is a change of format and was not built.

**Cost.** A restored holder claims the history only once it has reached every collector. Until then the others answer 503 for the list, even with a complete copy. If it never returns, restarting one of them ends the wait.

**Test.** `TestCopyOfAPartialHistoryDoesNotEndTheWait`. In `TestEarlierRoundThatAPeerHasAnnouncedIsNotDenied`, the holder now reaches the others before the list is expected. That test then no longer needed the rule for announced rounds, as an independent model showed; `TestRestartedNodeDoesNotDenyAnOlderRoundThatAPeerHasAnnounced` fails without it. `TestRestartWithAPartialHistoryDoesNotEndTheWait` is expected to fail.
