# Repeated work on a full link

**Problem.** [The sweep](link-sweep.md) lost its round with 20 relays and small reports at a quarter of the planned rate, 52 kbit/s. The round's own bytes need about a minute of that link, and it had six.
The [bug's file](bugs/slow-links-delay-results.md) blamed the polls between collectors. A trace of every frame and packet showed that they were the smallest of three causes:

| Traffic | Observed |
|---|---|
| Polls | 2.5 of 6.5 KB/s while idle, with TCP's headers. An unchanged answer had 600 bytes. A keeper's node sent its siblings all escrow keys, 16 KB, after each change of one. |
| Second attempts | All three nodes described each round and scanned each shard, and preempted each other in the registers. Each preemption moves a sum of 16 KB. Relays left a node after 13 s, which gave their shard a second proposer. |
| Later rounds | The longer a closing took, the more rounds were open. Each had its own polls of the siblings, scans, and polls of the keepers, once per sync interval. With four, they filled the link. |

The last two share a cause: every wait before a repetition was a function of the schedule or of the disk, and none of the link.

## Rules

**1. A poll carries only what its receiver lacks.** The request names the hash of the latest status, and an answer omits an equal one. Known escrow keys and a known membership are omitted too.
An idle answer has about 150 bytes. The hash is of the content, so it holds across restarts and reverts, and a new field is part of the status unless `WithStatus` names it.

**2. Every repetition waits for a multiple of the links' measured delay.** The *queue delay* of a peer is how much longer its last two polls have taken than the fastest of its recent ones. It is 0 on an idle path of constant length, and after a single pause.
A node's own is the greatest of its siblings', or the least of all peers', so that no other collector can raise it. It counts for at most a 160th of the time until an expiry, [so that the waits cost no round](bugs/longer-path-counts-as-full-link.md).

| Repetition | Waits longer by this many queue delays | Bound |
|---|---|---|
| The poll of a peer | 4 | Two intervals. The peer counts as reachable for as much longer. |
| A poll for a reader, a hedged request, an audit's poll | 4 | 1 s for a reader |
| A round's polls of the siblings and keepers, and its next scan | 4, and 8 more for each earlier open round | The poll at the deadline is not delayed. |
| A register's timeout and backoff, and a scan's hedge | A write counts as 2 more, as on a slow disk | As before |
| A takeover | 40 | 30 s per earlier node, as before |
| A relay's turn to another node | 8, announced as `BurstDelay` | A quarter of the grace period, as before |

## Five smaller faults

| Fault | Fix |
|---|---|
| A draft went to a keeper while a proposal was in transfer to it. | The description waits, until half of its enroll window has passed. |
| After a slow period the window of grants stayed at one upload for 10 s, so slow relays used a seventh of the recovered link, and two missed the deadline. | A sample of twice the burst's peak restores the initial window. |
| The least trial of the window was one upload more on a short path, but 15 descriptors. A long queue of descriptors also ran into the closing. | It follows the round trip. Such a queue pauses from the first scan until half a grace period after the deadline. |
| With fewer than 128 waiting relays, each burst began with the window of the fastest so far. | A burst with a queue of 6 s replaces that rate. |
| Near an expiry every relay probes ever faster, so that a hung node cannot withhold its consent. That took 60% of the link from the closing. | The status says when a keeper has voted, and the probes end. |

## What each gains

Single runs on shared cores. The sweep's row counts from the scheduled deadline, and its round expires after 320 s.

| Code | The sweep's row: uploads of 20 reports, and the result | `breakdowns_slow_links` | `breakdowns_slow_links_replicated` |
|---|---|---|---|
| Before | 60, none | Two of three rounds lost | A result 20 s late |
| Rule 1, and rule 2 for registers, hedges and takeovers | 43, none | The same | Passes |
| Also for polls | 27, after 229 s | | |
| Also for later rounds and relays, with smaller trials | 20, after 121 and 145 s | The same | Passes |
| Also the restored window | | Passes | |

`TestProposalPrecedesPollsAtASlowKeeper` fails without rule 1, without rule 2, and without the draft's wait. For rule 2 the simulation had to learn that a small message waits in a full link's queue. The former code fails with that too.

## Wrong guesses and options

- I first counted the collectors' history as status. Its end follows the clock, so no answer was ever equal.
- **Compression across a connection's messages** would cover every poll at once. It would keep earlier plaintext in memory, and the simulation would not run it.
- **Trials that add one upload** let the window grow to 33 in `TestFullBuffersDoNotAddGrants`, because each of them succeeds.

## Costs

- On a full link a node that hangs while it answers polls is replaced later, by up to 30 s, and a failed peer is noticed up to two sync intervals later.
- Two polls take as long as the first takeover's delay. So a load that begins on an idle link can still get a second coordinator.
- In a short schedule on a full link, a closing can delay the next descriptors of [many relays](bugs/closing-withholds-descriptor.md) beyond their round's start.

**Tests.** `TestQuarterOfThePlannedRateCarriesASmallRound` on real TCP, `TestBurstsAfterTheLinkHasSlowedBeginWithASmallWindow`, `TestPollsCarryOnlyChanges`, `TestPollsCarryOnlyNewEscrowKeys`, `TestQueueDelayNeedsTwoSlowPolls`, `TestProposalPrecedesPollsAtASlowKeeper`, `TestFullLinksDelayATakeover`, `TestWindowRegrowsOnceTheLinkIsFaster`, `TestTrialAddsFewSmallTransfersOnALongPath` and `TestRelayProbesTheOnlyNodeWhileARoundIsOverdue`.
