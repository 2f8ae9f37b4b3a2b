# Open: on links near the stated rate, a fault delays results or costs a round

Found by an independent model, testing slow links. This is what remains after [the fix of the amplification](hedging-slows-transfer.md). No total is wrong.

**How it shows.**

| Scenario of `tests/promises` | Outcome |
|---|---|
| `breakdowns_slow_links`: the tally has 40 kbit/s for the 22 s from a round's end, and keeper 0 for the last 12 s before its expiry | The round expires with every report, in 5 of 5 runs. The proposal of 25 KB took 17 to 19 s. |
| Seed 42007 of `-change-seeds`: twelve nodes at 1 Mbit/s, where `plan` states 1.4, and 102 faults in 160 s | 7 of 8 rounds are published, and the other has too few relays. Three results came 17 to 29 s after the deadline, where 15 s are allowed. Meanwhile nodes listed a published round as `unconfirmed`, and reported `redundancy_lost` because a sibling had not joined a round yet. |

**Causes**, from a trace of every request.

- Transfers between collectors have no priorities. The proposal of a round that is about to expire shares the link with the next round's proposal and parts, and with polls, which take about half of 40 kbit/s. A node that catches up fetches six results at once, beside the ballots of the closing round.
- If a round is late, or keeper 0 needs over 2 s for its vote, further nodes of the tally sign the proposal, and each then asks the keepers for every step. That multiplies the proposals, ballots and releases, and so makes the next round late.

**Rules that would fix it** (not built). A node sends bulk transfers in the order of their rounds' expiry. A node of the tally gives up the closing while an earlier one makes progress. The second needs that node to learn of the votes at once: by polls alone, the handover would take up to 30 s on a daily schedule.

**Remedy.** Faster links, or a longer `report_grace` and `publish_timeout`. At 4 Mbit/s, and with the throttle at 112 kbit/s, these kinds of scenario have passed.

**Test.** `breakdowns_slow_links`, whose first round is expected to fail. It runs with `-extended`. Replicated seeds whose names end in `_slow` can fail the checks `bounded-wait`, `every-node`, `redundancy` and `reason`, and nothing excuses them.
