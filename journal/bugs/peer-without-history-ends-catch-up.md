# A peer that lacked the history ended a node's catch-up

*[Complete ranges](../complete-ranges.md) have replaced the mechanism of this fix.*

**Found by** an independent model, testing the operator's tools.

**How it showed.** Two collectors were restored while the third was down. Both answered 404 for a published round, and `backup` succeeded. After a successor had re-keyed every collector, new ones that started after its start never fetched an earlier round.

**Cause.** Any peer's inventory counted toward the read quorum, also that of an empty ledger. An empty ledger polled only the present generation.

**Fix.** A node with a new or restored state directory says in each poll's answer that it lacks the history, and keeps that in `files-in-use` until it has fetched it. Only other nodes count toward the quorum.
Without such a quorum, as in a new network, a node waits for every collector, and for a sibling. Until then it also retires no approvals by the rounds, and signs no new file. While it lacks the history it also polls the previous generation, and waits for the nodes of it that answer.

**Limits.** An old disk cannot tell that it lacks rounds. The wait for collectors that have left has [its own rule](history-is-lacking-for-good.md).

**Cost.** One field of protocol 3. A new network answers 503 until every collector has run. So do collectors that were restored together, until one with the history returns or a successor removes it.

**Test.** `TestCollectorsWithoutHistoryDoNotEndEachOthersCatchUp`, `TestWipedNodeAwaitsItsSiblingsIfNoOtherCollectorHasTheHistory`, `TestNewCollectorsFetchTheHistoryAfterTheirGenerationHasStarted`.
