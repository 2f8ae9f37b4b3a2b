# Open in part: overload can cost a round in a short schedule

Found by an independent model, testing slow links. This is what remains after [the fix of the amplification](hedging-slows-transfer.md), [the priority of a closing](../closing-priority.md), [the fix of four loops](lossy-link-closes-connections.md) and [the rules for slow links](../slow-link-rules.md). No total is wrong.

**Fixed by those rules:** the [sweep](../link-sweep.md)'s row with 20 relays and small reports at a quarter of the rate, `breakdowns_slow_links`, `breakdowns_slow_links_replicated` and `TestProposalPrecedesPollsAtASlowKeeper`.
The last now runs with queues for small messages. Another model saw it fail with a queue delay of 0, and with polls that omit nothing.

| Case that remains | Outcome | Cause |
|---|---|---|
| The same row at 52 kbit/s, if all three nodes restart within 6 s during the reports | 5 of 8 runs published, 234 to 312 s after the deadline. The round expires after 320 s. | Handshakes and joins take a minute. Polls then fail by chance, after which several nodes coordinate for good. |
| 300 such relays whose links fall to 210 kbit/s, a sixth of the rate, with rounds and a `publish_timeout` of a minute | Every report, and a result in 3 of 7 runs; before, in none of 5 | The first descriptors leave with the window of the former rate, and half of the packets are lost. Near the expiry the relays' probes fill the link. |
| Round trips of 2 s, with a round that expires 32 s after its end | No result. Round trips of 1 s suffice. | The seal, the report and the closing need more round trips in sequence. |
| 3,000 relays, a grace period of 20 s, and nodes with under a tenth of a core | [Nearly every report, and no result](saturated-tally-gets-handshakes.md). This was not run again. | The waiting relays' requests take most of the CPU time. |
| Twelve nodes at 1 Mbit/s where `plan` states 1.4, with over 120 faults in 8 rounds of 20 s: seeds 7305, 7315 and 7321 of `-change-seeds` | A closing takes up to 17 s, so a late one ends after the expiry, and the round is `unconfirmed` until then. A wiped node shows `redundancy_lost` for 15 s. One relay got a descriptor after its start. | A wiped node fetches all old results at once, and `plan` allows nothing for that. Near an expiry two nodes close the round. |

The shipped schedule has a grace period of 900 such round trips, and 20 hours until the expiry.

**Failed attempts.**

| Attempt | Outcome |
|---|---|
| [A poll's timeout that grows with the queue delay](../experiments/poll-timeout-from-queue-delay.patch) | 1 of 5 runs of the first case published, against 3 of 3 beside them without it. |
| [A takeover without the bound of 30 s, that also waits for an unreachable node](../experiments/takeover-without-bound.patch) | None of 5 runs of the first case had a result when I ended them, about 4 minutes after the deadline. Such waits also [cost other rounds](longer-path-counts-as-full-link.md). |
| [A sync timeout of at least six round trips](../experiments/sync-timeout-from-round-trip.patch) | With round trips of 2 s the collectors stayed reachable, but the reports took a minute, and both rounds that ended expired. |
| [Downloads yield from the first scan on, and the window's trials are smaller](../experiments/downloads-yield-to-closing.patch) | The first rule is now kept. The second fails `TestFullBuffersDoNotAddGrants`. |
| Bursts that forget a link's former rate (kept) | It acts only after 6 s of a queue, which is too late for the second case. |

**Rules that might fix it** (not built). A coordinator that has taken over would yield again to an earlier one that works. The download queue would need the bytes that a relay has acknowledged, as the upload queue has those that arrived.
Fetching old results one at a time [was tried](../catch-up-priority.md), and lets one slow peer hold up all.

**Remedy.** Faster links, or a longer `report_grace` and `publish_timeout`.

**Tests.** `TestRoundTripsOfSecondsCostNoRound` in the simulation is expected to fail. The other cases have no deterministic test, so `TestPlannedRateCarriesEveryReport` ends after the reports.
