# Open: below the stated rate, polls and catch-up delay a round's closing

Found by an independent model, testing slow links. This is what remains after [the fix of the amplification](hedging-slows-transfer.md) and [the priority of a closing](../closing-priority.md). No total is wrong.

**How it shows.** In `breakdowns_slow_links` of `tests/promises`, the tally has 40 kbit/s for the 22 s from a round's end, and keeper 0 for the last 12 s before its expiry. That is 3% of the rate that `plan` states.
The round expires with every report. Its proposal has 27 KB, which the link alone would carry in 5.5 s. It took 17 s.

**Cause,** from a trace of every request. Collectors poll each other every second with that schedule, which takes over half of the link, and descriptors some more. Neither yields to the proposal, and nor does a transfer that began before it.
The shipped schedule has a sixtieth of those polls.

**With random faults,** twelve nodes at 1 Mbit/s, where `plan` states 1.4, still fail checks of the seeds whose names end in `_slow`. A node that has lost its disk fetches several results at once, beside the open rounds' traffic, and `plan` allows nothing for that.
In three such runs, one result was 15.5 s late, one node served a result over 10 s after another, `redundancy_lost` outlasted 10 s, and a relay that had just started got its descriptor too late.
[Earlier code](../closing-priority.md#the-largest-cause-was-no-closing) lost up to half of the rounds of such a run.

**On a path with round trips of 2 s** and 2% loss, a grace period of 10 s lost 3 of 3 rounds, one with every report: polls time out after 5 s, and a register's requests after 2 s. With a grace period of 40 s, 2 of 2 rounds were exact with every relay.
[A register timeout that follows the polls' round trip](../experiments/register-timeout-from-polls.patch) did not save the short schedule.

**Rules that would fix it** (not built). A node that receives a closing request spaces its polls, and asks its peers to do so. Reachability, the agreed time and the readers' freshness all count in poll intervals, and would have to follow.
A node fetches old results only while its link is idle. A relay [now reports the earlier round first](later-report-precedes-earlier.md), and its heartbeats [yield to reports](planned-rate-carries-no-report.md).

**Remedy.** Faster links, or a longer `report_grace` and `publish_timeout`. With the throttle at 112 kbit/s, the scenario passes.

**Tests.** `TestProposalPrecedesPollsAtASlowKeeper` in the simulation, and the first round of `breakdowns_slow_links` with `-extended`. Both are expected to fail. The catch-up has no deterministic test.
