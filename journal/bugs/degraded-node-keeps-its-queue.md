# Open: a tally's node with a degraded link excludes its queued relays

Found by an independent model, testing slow links on real processes. No total is wrong.

**How it shows.** Three nodes have 1.8 Mbit/s each, and one falls to 3% of that just before the round's end. Four of its eight relays were `no_report`, while the other nodes were idle. A dead node excludes none.

**Cause,** from the logs and the code. The node's queue still yields bytes, so its relays stay. The other nodes' polls of it time out, so they never learn that it keeps relays waiting, and the deadline moves only as for a failed node.

**Remedy** (not built). A node that a majority cannot poll refuses its queued relays. The uploads in flight need a second rule, because a relay cannot tell a slow node from its own slow link, and starts no second upload.

**Test.** `TestRelaysLeaveTheQueueOfADegradedNode`, expected to fail. It blocks the polls, because small messages pass the simulation's slow links.
