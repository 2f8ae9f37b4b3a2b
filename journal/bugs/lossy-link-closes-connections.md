# On a full link the collectors closed their connections, and reports were uploaded in a loop

**Found by** a model, [sweeping the links' rates](../link-sweep.md).

**Symptom.** With 300 relays, reports of 3 KB and half of the planned rate, no round was published. At the planned rate, restarts in turn led to 1,514 uploads of 300 reports, and the result came 147 s late.
It is also the likely cause of an earlier sighting: a restored tally on slow links confirmed no report for 10 s.

**Cause.** Four loops, each of which turned a delay into more traffic:

| Loop | Fix |
|---|---|
| Between collectors the kernel gave up after 0.4 of a poll's timeout, and a record that a loss had stalled after a tenth. The node then refused its relays, which dialed the others. | The first lasts a poll's timeout, and the second half of it, as at the server. |
| A register's request timed out after 2 s, and its repetition queued behind it. | Its timeout is at least four times the longest recent poll, up to a poll's timeout. |
| A commit or a join that failed discarded its reports. Their next uploads made the next one fail. | The reports stay for the announced `BurstDelay`, which is what a failover would cost. After that the node grants no report for a sync interval, or until it is a voter. |
| Every relay probed four times per grace period while a round was overdue, and the polls of the siblings' files ran every second. | The first interval grows to a grace period. The second takes at most a sixth of the time, or 10 s more. |

The first window of grants on a slow link is also a quarter of its former size, and [`plan` counts the relays' dials](../link-sweep.md#what-plan-omitted).

**Each step,** for the restarts at 0.443 Mbit/s. These are single runs on shared cores.

| Code | Uploads | Result after the scheduled deadline, s |
|---|---|---|
| Before | 1,514 | 147 |
| The first two rows, and no grants after a failure | 1,557 | 105 |
| Reports stay too, with a smaller first window and twice the spread of dials | 412 | 57 |

**Wrong guess.** I expected the refusal of grants to end the repeated uploads. But a report of under 2 KB needs no grant.

**Cost.** A destroyed host counts as unreachable after a sync timeout, as a paused one does, instead of 0.4 of it. With more than 16 relays per node, a node that cannot commit holds its relays for up to a quarter of the grace period.
On a path with a round trip of 150 ms, a sibling copies an approval within about 3 s instead of 1. A node that hangs while a round is long overdue delays its relays' consents for up to a grace period, or a fifth of the time to the expiry.

**Tests.** `TestKeepaliveFollowsShortestPendingTimeout`, `TestStallTimeoutBetweenCollectorsFollowsThePolls`, `TestRegisterTimeoutFollowsTheRoundTripOfPolls`, `TestNodeGrantsNoReportAfterAFailedCommit`, `TestNodeKeepsReportsWhileItsRelaysWouldTakeLongerToLeave` and `TestPollsOfASiblingYieldOnASlowLink`. The probes' interval and the first window have only the sweep.
