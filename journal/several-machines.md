# Faults and wide-area latency on separate machines

**Problem.** A killed process keeps its page cache, and loopback has neither delay nor loss. Neither shows whether the fsyncs, the failover and the timeouts hold on a real network.
The machines are those of [scale.md](scale.md). Causes are model-labelled.

## Replicated collectors

`machine-faults.toml` ran with `kalcount-testnet host` and `check`: 6,500 relays on 3 machines of 8 cores, and 21 machines of 2 cores for 3 tally nodes and 6 keepers of 3 nodes. A round takes 40 s.
Its reports arrive at second 0, its proposal follows at 15, and the next enrollments at 20. **Each fault hit the same node of all seven collectors.**

| Second | Node | Fault |
|---|---|---|
| 20.3, 55.05, 95.15 | 0 | Power loss in the enrollments, and twice at the report deadline; restart after 4 to 7 s |
| 80.3 | 1 | Power loss in the reports |
| 120.3 to 136; 140 to 150 | 0; 2 | Pause over the reports and the deadline; over the enrollments |
| 160 to 183; 200 to 223 | 1; 0 | Everything that the node sends is lost; everything that is sent to it |
| 230 to 263; 268 to 303 | 0; 2 | 20 disk operations per second. Node 2 also loses power at 280.4, and restarts on that disk. |
| 320.3 | 0 | Destroyed in the reports. Empty machines replace the seven one by one, until about 600. |
| 655.17 | 0 | Power loss of the replacements during the votes |
| 680.3 | 1 | Destroyed in the reports, and not replaced |

| Decision | Reason |
|---|---|
| The oracle is not told of these faults | It must then require every round, with every healthy relay. |
| A timer on the machine stops the processes, and the power loss or destruction follows | A burst lasts a second and a vote 0.1 s. Commands from outside came up to 15 s late in the first run, when they waited for a slow disk. |
| The plan is fixed before a run, and a failed run is not repeated | Otherwise a flag can always be explained afterwards. |

| Commit | Published and exact | Healthy relays excluded | Notes |
|---|---|---|---|
| 6028007 | 20 of 20 | 0 | Faults came 0 to 4 s late, and those at 280.4 and 320.3 by 15 s. The one at 655.17 was added during the run. |
| 6cec7d0 | 20 of 20 | 0 | As planned. |

Up to 60 further relays were missing from a round. The workload had killed them 3 s after its end, while their reports waited for the failover. The seven machines that stayed destroyed were not audited.

- **A node of every collector costs more than a tally node alone.** With only a silent tally node, on machines of 8 cores, the 99th percentile of confirmation grew from 0.51 to 3.02 s, within the target of 3 s more.
  In the plan it grew from about 1.4 s to as much as 8.8 s, and 6.0 s in the second run. The failed node's relays enroll again for both open rounds, on keepers of 2 cores that have just lost a node too.
- **A node's return moves the deadline.** Power losses at 80 and 95 delayed one result by 20 to 23 s.
- **A destroyed machine takes its observations along.** The enrollment times of the adjacent rounds then read 20 to 70 s, because only the repeated enrollment is seen.

## Single nodes

All seven collectors, one node each, lost power together four times: in the reports, 0.1 s after the proposal, after the enrollments, and after the last round's reports. All 4 rounds were published and exact.
Running relays would resend what a tally has lost and so hide a missing fsync. Before the last power loss every relay was therefore killed. The result included all 6,499 confirmed reports.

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

**Never covered on separate machines:** torn blocks. Protocol 2 has not had clock steps, full disks or power loss of relays there, nor faults together with wide-area links.
