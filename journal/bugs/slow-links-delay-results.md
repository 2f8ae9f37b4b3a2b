# Open: far below the stated rate, polls and other repeated requests can cost a round

Found by an independent model, testing slow links. This is what remains after [the fix of the amplification](hedging-slows-transfer.md), [the priority of a closing](../closing-priority.md) and [the fix of four loops](lossy-link-closes-connections.md). No total is wrong.
[The sweep](../link-sweep.md) published every round that it ran, down to a quarter of the rate that `plan` states, except the first case below.

| Case | Outcome | Cause |
|---|---|---|
| 20 relays with reports of 3 KB, at a quarter of the rate: 52 kbit/s | No result in seven runs. At half of the rate the round is published. | The polls between collectors take 40% of the link, and later rounds' descriptors much of the rest. |
| 300 such relays at 210 kbit/s, a sixth of the rate, with rounds and a `publish_timeout` of a minute | Every report, and no result in four runs | Later rounds' descriptors fill the outgoing link when the closing is due. A download shows no progress, so its slot times out, and dozens run at once. |
| `breakdowns_slow_links`: keeper 0 has 3% of the rate for the last 12 s before the expiry | The round expires with every report. | Its proposal of 27 KB needs 5.5 s of the link, and took 17 s beside the polls. |
| Round trips of 2 s and 2% loss, with a grace period of 10 s | No result in three rounds. With 40 s, 2 of 2 rounds were exact. | A poll times out after one loss, and a commit outlasts the relays' wait. |
| 3,000 relays, a grace period of 20 s, and nodes with under a tenth of a core | [Nearly every report, and no result](saturated-tally-gets-handshakes.md) | The waiting relays' requests take most of the CPU time. |
| A node that has lost its disk, at 1 Mbit/s where `plan` states 1.4 | Results up to 15.5 s late, and one late descriptor, in the seeds whose names end in `_slow` | It fetches several results at once, and `plan` allows nothing for that. This was not run again. |

The shipped schedule has a sixtieth of the polls of the shortest here, and a grace period of 900 such round trips.

**Failed attempts.**

| Attempt | Outcome |
|---|---|
| [A sync timeout of at least six round trips](../experiments/sync-timeout-from-round-trip.patch) | With round trips of 2 s the collectors stayed reachable, but the reports took a minute, and both rounds that ended expired. It did not save the first case. |
| [Downloads yield from the first scan on, and the window's trials are smaller](../experiments/downloads-yield-to-closing.patch) | In the second case the first rule published 1 of 2 runs, the second 0 of 2, and both 1 of 4. The second also fails `TestFullBuffersDoNotAddGrants`. |
| The polls of a sibling's files yield to other traffic (kept) | It did not save the first case. |

**Rules that would fix it** (not built). A node that receives a closing request spaces its polls, and asks its peers to do so. Reachability, the agreed time and the readers' freshness all count in poll intervals, and would have to follow.
The download queue would need the bytes that a relay has acknowledged, as the upload queue has those that arrived. Fetching old results one at a time [was tried](../catch-up-priority.md), and lets one slow peer hold up all.

**Remedy.** Faster links, or a longer `report_grace` and `publish_timeout`. With the throttle at 112 kbit/s, `breakdowns_slow_links` passes.

**Tests.** `TestProposalPrecedesPollsAtASlowKeeper` in the simulation, and the first round of `breakdowns_slow_links` with `-extended`. Both are expected to fail. The other cases have no deterministic test.
