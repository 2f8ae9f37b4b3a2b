# A slow request went to every node of a keeper

**Found by** an independent model, testing slow links.

**Symptom.** With 12 nodes at 1 Mbit/s each, a node of the tally sent two to five times as much per round as on fast links, and the results fell behind.

**Cause.** A request also went to the keeper's next node after 700 ms, although it was still in transfer. The copies shared the tally's link, so each made the next one due.

**Fix.** The 700 ms count from the last progress of a transfer with a node that has the request.

| Link of each node | Advance requests and answers, before | After | Publication after the deadline, before | After |
|---|---|---|---|---|
| 80 Mbit/s | 0.85 MB | 0.85 MB | 0.4 s | 0.4 s |
| 1.44 Mbit/s | 4.4 MB | 2.4 MB | 5.0 to 5.6 s | 5.3 s |
| 1 Mbit/s | 6.2 MB | 2.7 MB | 6.7 to 7.2 s | 6.1 to 6.3 s |
| 0.72 Mbit/s | 6.1 MB | 2.9 MB | 9.4 to 14.1 s | 7.4 to 8.2 s |

The figures are from one simulated schedule of three rounds, with four collectors of three nodes and results of 74 KB.

**What remains.** The advance messages are still three times their size on fast links, probably because a keeper's node shows no progress while it passes the proposal to its siblings. The traffic between those siblings more than doubles too.

**Test.** `TestRequestInTransferGoesToNoSecondNode`.
