# Open in part: overload can cost a round in a short schedule

Found by an independent model, testing slow links. This is what remains after [the fix of the amplification](hedging-slows-transfer.md), [the priority of a closing](../closing-priority.md), [the fix of four loops](lossy-link-closes-connections.md) and [the rules for slow links](../slow-link-rules.md). No total is wrong.

**Fixed by those rules:** the [sweep](../link-sweep.md)'s row with 20 relays and small reports at a quarter of the rate, `breakdowns_slow_links`, `breakdowns_slow_links_replicated` and `TestProposalPrecedesPollsAtASlowKeeper`.
The last now runs with queues for small messages. Another model saw it fail with a queue delay of 0, and with polls that omit nothing.

| Case that remains | Outcome | Cause |
|---|---|---|
| The same row at 52 kbit/s, if all three nodes restart within 6 s during the reports | 5 of 8 runs published, 196 to 316 s after the deadline. The round expires after 320 s. | Handshakes and joins take a minute. The nodes then preempt each other at the shards, and each preemption moves a sum. |
| 300 such relays whose links fall to 210 kbit/s, a sixth of the rate, with rounds and a `publish_timeout` of a minute | Every report, and a result in 3 of 7 runs; before, in none of 5 | The first descriptors leave with the window of the former rate, and half of the packets are lost. Near the expiry the relays' probes fill the link. |
| Round trips of 2 s, with a round that expires 32 s after its end | No result. Round trips of 1 s suffice. | The seal, the report and the closing need more round trips in sequence. |
| 3,000 relays, a grace period of 20 s, and nodes with under a tenth of a core | [Nearly every report, and no result](saturated-tally-gets-handshakes.md). This was not run again. | The waiting relays' requests take most of the CPU time. |
| Twelve nodes at 1 Mbit/s where `plan` states 1.4, with over 120 faults in 8 rounds of 20 s: seeds 7305, 7315 and 7321 of `-change-seeds` | A closing that begins a grace period before the expiry can end up to 6 s after it. The round is `unconfirmed` until then. A wiped node can show `redundancy_lost` for over 10 s. | The closing takes 8 to 13 s. A wiped node fetches each part from both siblings, and is sent ballots that it cannot use yet. The check's proxies give a single connection under half of the link's rate. Near an expiry several nodes close the round. |
| A keeper's link on which the first vote outlasts a takeover's delay | With three nodes of the tally, the result follows an expiry that one node meets. | A node that has taken over [yields](tally-repeats-transfers.md) only after its first slow request, and not near the expiry. |

Those seeds had four further causes, which are fixed: [fetches of the history](history-delays-join.md), [withheld descriptors](closing-withholds-descriptor.md), [repeated requests for a proposal](tally-repeats-transfers.md) and [a false reason](reason-denies-fetched-result.md). One or two of the three seeds still failed in each of three runs during those fixes, and one in a run before them. None had a wrong total, or excluded a relay that the check requires. On busy cores all three fail.

Two later seeds on the same links fail too, and were not traced. In 7505 a round that the check requires is aborted with 6 of 8 reports, after two other aborts. In 7507 a node lists a published round as `unconfirmed` after the expiry, for lack of receipts. Neither has a wrong total.

The shipped schedule has a grace period of 900 such round trips, and 20 hours until the expiry.

**Failed attempts.**

| Attempt | Outcome |
|---|---|
| [A poll's timeout that grows with the queue delay](../experiments/poll-timeout-from-queue-delay.patch) | 1 of 5 runs of the first case published, against 3 of 3 beside them without it. |
| [A takeover without the bound of 30 s, that also waits for an unreachable node](../experiments/takeover-without-bound.patch) | None of 5 runs of the first case had a result when I ended them, about 4 minutes after the deadline. Such waits also [cost other rounds](longer-path-counts-as-full-link.md). |
| [A sync timeout of at least six round trips](../experiments/sync-timeout-from-round-trip.patch) | With round trips of 2 s the collectors stayed reachable, but the reports took a minute, and both rounds that ended expired. |
| [Downloads yield from the first scan on, and the window's trials are smaller](../experiments/downloads-yield-to-closing.patch) | The first rule is now kept. The second fails `TestFullBuffersDoNotAddGrants`. |
| [A coordinator that yields to an earlier one for 40 queue delays](../experiments/yield-by-queue-delay.patch), also in its scans | 3 of 6 runs of the first case published, and 3 of 6 beside them without it, on busy cores. The second coordinator was a wrong guess for that case: the reports are confirmed only after 150 s or more, and before that the nodes preempt each other as they join and load the shards. |
| Bursts that forget a link's former rate (kept) | It acts only after 6 s of a queue, which is too late for the second case. |

**Rules that might fix it** (not built). One join for all registers of a node, and one proposer per shard while its relays are spread over the nodes. The download queue would need the bytes that a relay has acknowledged, as the upload queue has those that arrived.

**Remedy.** Faster links, or a longer `report_grace` and `publish_timeout`.

**Tests,** all deterministic and expected to fail. The first case depends on TCP's losses, and has only its row of `BenchmarkSweep`.

| Case | Test |
|---|---|
| Links that fall below the stated rate | `TestLinksThatSlowAtARoundsEndCarryItsClosing`. On real TCP it is `BenchmarkFaults/slowed`, the strict form of `TestPlannedRateCarriesEveryReport`. |
| Round trips of 2 s | `TestRoundTripsOfSecondsCostNoRound` |
| Little CPU time | `TestSaturatedTallyGetsNoFurtherHandshakes`, `TestSaturatedTallyLosesAtMostOneConnectionPerRelay` |
| A late join | `TestWipedNodeOnASlowLinkFetchesEachPartOnce` |
| A result after the expiry | `TestReplicatedTallyClosesBeforeTheExpiryOnSlowKeepersLinks` |
