# Faults and wide-area latency on separate machines

**Problem.** A killed process keeps its page cache, and loopback has neither delay nor loss. Neither shows whether the fsyncs, the failover and the timeouts hold on a real network.
The machines are those of [scale.md](scale.md). Causes are model-labelled.

## Method

`machine-faults.toml` and `machine-faults-single.toml` ran with `kalcount-testnet host` and `check`: 6,500 relays on 4 and on 2 machines of 8 cores, and a machine of 2 cores per collector node. A round takes 40 s.
Its reports arrive at second 0.5, its proposal follows at 15, and the next enrollments at 20. The workload kills 3% of the relays 3 s after each round's end, so up to that many also miss a round whose reports are late.

| Decision | Reason |
|---|---|
| The oracle is not told of the collectors' faults | It must then require every round, with every healthy relay. |
| A timer on the machine stops the processes, and the power loss or destruction follows | A burst lasts a second and a vote 0.1 s. Commands from outside come up to 15 s late after a slow disk. |
| The plan is fixed before a run, and a failed run is not repeated | Otherwise a flag can always be explained afterwards. |
| A host appends its observations to a journal, on a disk that the faults spare | It first kept them in memory. A power loss then erased which bytes its node had served, and on a relay's machine the true counts. Regenerating those was rejected, because a late event is filed under the next round. |
| A host keeps time by the monotonic clock, and records its own outages and clock steps as faults of its relays | Steps of the real clock would otherwise move the schedule and the truth. A list of faults from outside could excuse one that never happened. |

Rereading the promises beside the oracle added three checks: a keeper sends one vote and one sum, every confirmed report is included, and a returning disk has no usable key before its node starts.

## Replicated collectors

Each fault of a node hit that node of **all seven collectors**.

| Second | Target | Fault |
|---|---|---|
| 20.6; 55.05, 95.15 | Node 0 | Power loss in the enrollments; twice at the report deadline |
| 42.5, 240.75 | A quarter of the relays | Power loss after their reports, and in them |
| 80.75 | Node 1 | Power loss in the reports |
| 120.75 to 136; 140.6 to 150 | Node 0; 2 | Pause over the reports and the deadline; over the enrollments |
| 160 to 183; 200 to 223 | Node 1; 0 | Everything that the node sends is lost; everything that is sent to it |
| 230 to 263; 268 to 303 | Node 0; 2 | 20 disk operations per second. Node 2 also loses power at 280.75, and restarts on that disk. |
| 315 to 345 | Node 1 | Full disk. All seven exited. |
| 360.75 | Node 2 | Power loss. It returns with the state directory of second 338. |
| 400.75 | Node 0 | Destroyed in the reports. Empty machines replace the seven one by one, until about 660. |
| 450 to 465; 570 to 585 | A quarter of the relays | The clock is 7 s ahead; behind. They were excluded from those two rounds. |
| 515 to 545; 635 to 665 | One tally node; one keeper node | The clock is an hour ahead; behind |
| 775.15; 800.75 | Node 0; 1 | Power loss of the replacements during the votes; destroyed in the reports, and not replaced or audited |

## Single nodes

All seven collectors lost power together seven times: in the enrollments, in the reports, at a descriptor, twice between proposal and result, after a result, and 2.7 s after the last round's end.
Running relays would resend what a tally has lost and so hide a missing fsync, so they all lost power with that last one. The plan also has the two partitions, for the tally and for keeper 0, slow disks on all seven,
and clocks that are an hour ahead, an hour behind and 34 days ahead.

## Runs

| Commit | Replicated: published and exact | Single nodes | Healthy relays excluded | Notes |
|---|---|---|---|---|
| 6028007, 6cec7d0, fcae08b | 20 of 20 each | 4 of 4, on c33e7f2 | 0 | Earlier plans, without clock steps, full disks, old directories or faults of relay machines |
| 0275b49 | 22 of 22 | 9 of 9 | 0 | The partitions began just after the reports, and were then moved 0.6 s earlier. |
| 3b2c40c | 22 of 22 | 9 of 9 | 0 | Node 1 returned 15 s late, after node 2 had failed. Every collector lacked a majority, until its restarted node's poll of the silent one timed out after 7.5 s. That round's reports took 25 s. |
| 9ea75ab | 22 of 22 | 9 of 9 | 0 | The same plans, run once. The steps from second 295 on came 6 to 7 s late, and node 1 returned 7 s before node 2 failed. |

| 9ea75ab | The reports' 99th percentile in each round, s |
|---|---|
| Replicated | 2.68, 3.36, 4.54, 5.51, 4.97, 5.37, 4.33, 5.45, 6.25, 6.14, 2.96, 3.13, 2.49, 1.23, 1.61, 1.07, 1.00, 0.87, 1.21, 4.18, 1.98, 1.81 |
| Single nodes | 15.61, 6.97, 3.69, 33.49, 4.85, 5.39, 3.69, 3.70. In round 9 every relay had a fault, so none was timed. |

A replicated round without a fault takes about 1.0 s, so **nine rounds exceed the target of 3 s more, by up to 2.3 s.** A single node has no failover: its reports wait for the end of a power loss or a partition.

| Observation | Cause | Outcome |
|---|---|---|
| An enrollment took 65 s | The oracle. The relay was confirmed after 2.3 s by a node whose record was destroyed, so only its repetition at another node was seen to reach every keeper. | Such a repetition no longer counts. The slowest now takes 10 s, at a node that is paused for as long. |
| Finalize takes 1 to 3 s when a node can answer but not dial | A standby waited 2 s for that coordinator, and a request to such a keeper node 0.7 s for the hedge. | A node tells its pollers that it is cut off from its siblings, and they pass over it. On one machine, 0.2 to 0.4 s instead of 2.3 to 3.2. |
| Finalize takes 1 to 2 s when packets are lost one way, and 22 s after two power losses | The deadline moves to a grace period after a node's failure or return. | Kept: that node's relays need the time. A partition that began after the reports cost nothing. |
| A node of every collector in the reports delays the 99th percentile by 4.7 to 7.3 s | One survivor got all of the relays. | [1.9 to 2.8 s](tally-failover.md#a-node-of-every-collector) for a pause, and 1.0 to 1.6 s for a crash. **In the plan, where faults follow each other, it is still up to 5.3 s; one earlier run had 7 s for the full disks.** |

## Wide-area latency

The tally had a site of its own. The keepers, one node each, and 1,000 relays were in three sites at round trips of 100, 150 and 200 ms, with 1% loss each way and an MTU of 1,500.

| Commit | Rounds | Finalize, s |
|---|---|---|
| Protocol 1, three runs | 9 of `wide-area.toml` | 1.7 to 10 |
| 1566268 | 3 of `wide-area.toml` | 2.43, 1.71, 1.91 |
| 1566268, at the same time | 9 of 40 s | 1.28 to 2.08, median 1.63 |

In protocol 1, one lost segment made BBR's estimate on a mostly idle connection fall from 55 Mbit/s to about 0.5, and the next 115 KB took over a second. [Finalize](finalize.md) has the changes since.

**The target of 1.5 s is missed in 10 of 12 rounds.** The four round trips need 0.65 s. In six rounds whose logs were read, the last keeper voted after 0.4 to 1.0 s, and the result followed 0.9 to 1.4 s later.
That step carries an 82 KB release from every keeper, and the others' releases back to it. At 1% loss, 44% of such releases lose a segment, and the result waits for all six. No packet trace was taken.

## Protocol 1

Seven runs had the `kalcount` binary and the checker of `tests/promises`: a tally, 3 keepers and 20 relays in five networks with different schedules, on the links above, with disks of 100 operations per second.
Each plan had power losses, partitions, a full disk, clock steps and a replaced tally. [Agreed time](agreed-clock.md) and [observations](reasons-of-lost-rounds.md) have since replaced the mechanisms behind most findings.

No run had a wrong total. Only collectors with a full disk exited by themselves.

| Commit | Rounds | Published | Verdict | Finding |
|---|---|---|---|---|
| 6bbb0b1 | 243 | 238 | Failed | Five flagged totals came from the probe, which reused a bin after a clock step. |
| 4d5e467 | 283 | 274 | Passed | Rounds without reports named keepers that had nothing to vote on. |
| bc7b6be | 292 | 285 | Passed | Relays logged 86 false warnings of exclusion. The checker then began to read their logs. |
| fd3e8c2 | 248 | 180 | Failed | One collector's clock step delayed 9 results, excluded a relay and delayed an erasure. An error in the plan's script cost 9 rounds. |
| e8a8c12 | 224 | 155 | Failed | A keeper that had just reconnected was blamed. A replaced tally published late, because it [stored its history first](catch-up-priority.md). |
| cf41adc | 268 | 148 | Failed | A keeper was blamed whose [start took 4.7 s](start-up-reads.md). |
| 590eef3 | 272 | 151 | Passed | The same plan, but that keeper started faster, so it did not test the fix. |

Network namespaces on one machine, with a program that delayed and dropped packets, cover latency and loss but no lost writes. There the plan passed three times, with 758 rounds.
They also showed that the [timeout for a stalled record](stalled-connections.md) closes healthy connections without excluding more relays: 39 with it and 53 without, under 1 to 10% loss, outages, pauses and a saturated link.
The counts are too small to rule out a small effect.

**Never covered on separate machines:** torn blocks, and in protocol 2 faults together with wide-area links.
