# Restarting the tally's nodes in turn

**Problem.** Two clean restarts in turn delayed a result by two grace periods, although a majority served throughout. `TestRestartsInTurnDelayNoResult` reproduced it in all six orders and downtimes that it has. There were two causes:

- The return of any node moved the deadline by a whole grace period, up to twice.
- The coordinator took its own start for an outage of the tally, since it could not know what had happened meanwhile.

**Rule.** Each answer to a poll of the round's progress says since when its sender knows that the tally has served: it has run, reached the keepers, and seen a majority of every shard. A node whose own outage has ended before such a poll adopts that time, and passes it on.
So the fact outlives the restart of every node, as long as the restarts do not overlap. A node that is back then moves the deadline only by the time in which its relays find another: 5 s, or more beside silent nodes, and at most a grace period. Their uploads then hold the deadline open as any others do.

A node that is still down keeps the whole grace period. Nothing says whether it has closed its connections, and a queued relay notices a silent node only at its turn.

**A gap that the change would have widened.** The nodes poll each other every five minutes with the shipped schedule. Two could go down and return between two polls of the third, whose commits failed meanwhile, and that round closed at its scheduled deadline while relays were backing off.
`TestFailedCommitBetweenTwoPollsMovesTheDeadline` failed before the change too. A failed commit of a report now counts as keeping a relay waiting.

| Option | Why not |
|---|---|
| A node announces its clean stop | A crash with a quick restart costs relays no more. It would need a message in the shutdown, and a second rule. |
| A restart never moves the deadline | One a second before it would exclude the relays that were uploading there. |
| Only the coordinator's own view, without the field | A restart of node 0 would still cost a grace period. |
| Add up the lost time, instead of starting the grace period anew | A relay's backoff after a long outage does not depend on the service that preceded it. |

## Restarts in a burst on slow links

**Problem.** An independent model restarted each node during the reports. The nodes received 2.3 times the bytes, the closing took 26 s, and below half of the rate that `plan` states four rounds were lost.
I had blamed the repeated uploads. The simulation's trace showed five causes, of which they were the smallest:

| Cause | Rule |
|---|---|
| A relay looked for its preferred node only while it had no request. After three restarts, one link carried the whole burst, and the next rounds too. | A relay in the queue of another node probes its preferred one, every 1.2 s plus the spread and the extra timeout. It does not if that node has refused or stalled its request, or it would return there for ever. |
| A node holds up to a group of reports per shard in memory, and a stop lost them. | A clean stop pauses the grants, and commits what is in flight or held, for up to 5 s. A crash still loses them. |
| Below 6,000 relays, each of three nodes had one shard, so a failed node's relays all went to the same other node. `plan` assumes that they divide. | A node has two shards from 100 relays per shard on. |
| A relay whose report awaited its commit also asked for the grant of its next enrollment. Those answers postponed its probes, so no status showed the report as pending, and it uploaded again elsewhere. | During an upload, only a status postpones a probe. |
| Fetches and a second coordinator shared the link with the closing. | [Priority](closing-priority.md) |

A relay also probed its node during a descriptor's download. It got a second copy, and left the node when that took over a second. It now sends no probe while a response arrives, and progress extends a probe's timeout.

| Scenario | Before | After |
|---|---|---|
| Real TCP, 900 relays, 5 Mbit/s (`-bench Faults/restarts`, one run before, and two after): requests with a report | 1,317 | 1,025 and 1,059 |
| Bytes at the busiest node, as a multiple of its uploads | 2.10 | 1.68 and 1.78 |
| The last report; the result, after the round's end | 47.5 s; 82 s | 36 and 39 s; 56 and 65 s |
| Simulation, half of the stated rate, three orders: the busiest node's share of the reports | 0.84 to 1.03 | 0.45 to 0.59 |
| The reports' bytes, with clean stops; with crashes, which shows the gain of the second rule alone | 1.41 to 1.60 | 0.96 to 1.27; 1.38 to 1.60 |
| The result, with clean stops; with crashes | 65 to 83 s | 47 to 53 s; 54 to 58 s |
| Simulation, a fifth of the stated rate, crashes: the result | None in 15 minutes in one order; 246 and 287 s in the others | 126 to 128 s |

The rest of the real runs' bytes is probably handshakes: each restart costs a third of the relays one at another node, and another on their return.

**Not built.** A node that joins reads each sum from both siblings, and again if one of them refuses. That is six to twelve sums, which matters only if a shard has a few dozen reports.

**Tests.** `TestRestartsInTurnRepeatFewReports`, `TestRestartsInTurnCostNoRoundOnVerySlowLinks`, `TestQueuedEnrollmentDoesNotRepeatAPendingReport`.

**A stop that ended during its commit.** After other changes, one order of `TestRestartsInTurnRepeatFewReports` had 1.41 times the bytes with clean stops. The uploads in flight had taken most of the 5 s, and the node exited while it was committing all that it held.
Over twelve seeds, v0.4.0 had the same spread, so the fault was old.

| Variant, twelve seeds | Mean | Highest |
|---|---|---|
| v0.4.0; the code that failed | 1.10; 1.07 | 1.28; 1.41 |
| A stopping node commits at once. The test's three seeds passed with it. | 1.22 | 1.44 |
| A first window of twice the required rate | 1.20 | 1.35 |
| **5 s for the uploads, and 9 s in all** | 1.01 | 1.27 |
