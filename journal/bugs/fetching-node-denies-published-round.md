# A node denies a published round while it fetches the result

**Found by** an independent model, testing with the simulation (seed 24000437). It has not been run on separate processes.

**How it shows.** A keeper's node 0 announces a result to its siblings and is destroyed 24 ms after it has stored the receipts. Node 2 asks it for the result, and answers "round is not published" (404) for 4.3 s, while the other nodes serve the round. It then fetches the result from node 1.

**Cause.** `awaitsRunningFetch` [asks no second peer for a result](result-fetched-from-every-peer.md) until a poll of the first has failed. `peer.isCurrent` [allows announced evidence to be pending](stalled-node-denies-published-round.md) for one `SyncTimeout`, so `findPublished` returns `ErrNotPublished` meanwhile. That timeout is the poll interval: 4 s in this schedule, and at most 5 minutes.

**Fix.** A node answers 503 for a round whose result a peer has announced. Before the announcement, a [poll that follows the request](../complete-ranges.md) finds it.

**Test.** `TestNodeDeniesNoResultThatItIsFetching`, `TestDenialAwaitsAPollThatFollowsTheRequest`.
