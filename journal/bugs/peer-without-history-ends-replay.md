# Peers without the history ended the replay of approvals

**Found by** a model, reviewing [the catch-up](peer-without-history-ends-catch-up.md).

**How it showed.** In a test of the ledger, a tally returned with an old disk, two keepers with empty ones, and the third was down. The tally took its history for complete, so it could sign a file that a missed round had retired.

**Cause.** `hasHistoryAfter` checked only that the node itself had not lost its history, and counted any peer.

**Fix.** A peer that lacks the history counts only once the node has fetched that from a read quorum, or from every collector.

**Cost.** None: a round needs every collector.

**Test.** `TestPeersWithoutHistoryDoNotEndTheReplayOfApprovals`. `TestRestartedNodeCatchesUpOnlyByFetchingFromTheTallyAndMostKeepers` covers the backlog and the quorum of a node that has the history. Mutation showed that the tests with an empty ledger no longer did, since it now waits for the history first.
