# A cut-off collector answered 404 for a published round

**Found by** an independent model, testing the promises under load.

**How it showed.** A collector of one node was cut off between storing a result and getting its receipts, or two nodes that were added during the round were cut off together. They answered 404 while the others published.

**Cause.** The guard for a round that needs this collector no longer went by the votes, which are dropped when the result is stored. Two of three nodes took themselves for part of every quorum, although node 0 finishes alone the rounds from before it had siblings.

**Fix.** The guard covers a stored result, and a node that is not current with node 0 needs the other collectors.

**Cost.** Nodes 1 and 2 answer 503 while node 0 and most other collectors are unreachable. A cut-off collector of one node still lists such a round as `unconfirmed`, which is not final.

**Test.** `TestCutOffNodeDeniesNoResultThatLacksReceipts`, `TestMajorityWithoutTheFirstNodeDeniesNoPublishedRound`. `TestEmptyLedgerCatchesUp` expected 404 for a stored result while two of three keepers were unreachable. It now expects 503 then, and 404 once they answer.
