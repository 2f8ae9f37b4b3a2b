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

**Test.** `TestRequestInTransferGoesToNoSecondNode`.

## The other causes

Real processes at 1 Mbit/s still served results late, and reported `redundancy_lost`. A trace of every request, with the size of each field, showed these causes. A vector had 24 KB.

| Cause | Evidence | Fix |
|---|---|---|
| A keeper's node shows no progress while it sends its ballot to its siblings, so the tally asked the next node too. | All three nodes of a keeper sent ballots of 56 KB to both siblings, some twice. | The tally stays with a node that answers a poll per 700 ms, for up to half of a poll's timeout. A node that hangs is now left after up to 1.4 s. |
| The next node of the tally took over after 2 s. | Three nodes fetched every release, and sent all of them to every keeper. | It allows a poll's timeout per step to a node that answers and reaches every keeper. |
| A sibling saw the ballot in a poll, and fetched it while it was being sent. | Four copies on one link, in place of two | A poll's answer omits a ballot that is in transfer. |
| Every node fetched a new result from the first node that announced it. | Seven copies of 108 KB on one link took 14 s. | For one timeout, a node fetches a new proposal or result only from a sibling. |
| Each answer to a sibling's poll had all escrow keys. | 4 to 5 KB per answer, a third of the bytes of an idle network | The poll names the digest of the known keys. |
| A node that learns of its keeper's vote erases its share, and counted as not joined until it had the ballot. | `redundancy_lost` for 2 s, although two nodes had the ballot | Such a member counts as joined. |

| Fix in force | Bytes of all transfers at 1 Mbit/s | Latest result after its round's end |
|---|---|---|
| None | 11.2 MB | 14.3 s |
| Only that of the next keeper's node | 10.1 MB | 13.5 s |
| Only that of the takeover | 10.9 MB | 14.4 s |
| Only that of the ballot | 9.9 MB | 13.9 s |
| Only that of the fetch | 10.3 MB | 14.1 s |
| All | 6.8 MB | 13.1 s |
| All, at 80 Mbit/s | 6.3 MB | 8.5 s |

These are from the one simulated schedule of `TestSlowLinksOfCollectorsAddNoTraffic`, whose grace period is 8 s. Polls take no bandwidth there, so it shows no gain for the escrow keys.

`breakdowns_slow_links_replicated` had 30 violations before. It had none in one run with the first five fixes. With 13 relays in place of 10, two runs had 26 and 36, which were `redundancy_lost` apart from one late result, and one run with the sixth fix had none.

**`plan`** omitted the polls, about 18 KB/s per node at a poll interval of 1 s, and a keeper's ballots, which almost double that node's bytes. It now has both.

**`key_lost`** did not follow from slowness alone. The seed that lost two rounds to it wipes two nodes of keeper 0 within 19 s, and the cause needs two members that state the loss of their shares. Before the fixes, a wiped node took 8 to 9 s to rejoin at 1 Mbit/s on idle cores, so on overloaded ones it had probably not rejoined. Two repeats of that seed, before and after the fixes, lost no key.

**Also.** The tally scanned no shard while a queue of uploads was draining, even after every relay had reported. It now does. That alone did not save the round of a throttled tally.

**What remains** is [an open bug](slow-links-delay-results.md).

**Tests.** `TestSlowLinksOfCollectorsAddNoTraffic`, `TestSlowLinksAddNoTrafficAfterATakeover`, `TestAdvanceStaysWithANodeThatAnswersItsPolls`, `TestNewResultIsAwaitedFromASiblingForOneTimeout`, `TestPollOmitsTheEscrowKeysThatItsSenderKnows`.
