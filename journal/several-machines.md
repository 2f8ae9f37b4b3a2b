# Faults and wide-area latency on separate machines

**Problem.** A killed process keeps its page cache, and loopback has neither delay nor loss. Neither shows whether the fsyncs, the
reconnections and the timeouts hold on a real network.

The first two runs used commit 6bbb0b1, once, on rented virtual machines (AMD EPYC, Linux, TCP BBR) in four sites. Round trips between sites
were 100 to 200 ms, with 1% loss each way and an MTU of 1,500 bytes. The tally had a site without keepers or relays. Traffic passed
through tunnels on the machines' own cores, and processors can differ by a factor of 2, so the times are approximate.

## Faults

The `kalcount` binary ran with the sources, readers and checker of `tests/promises`. The tally and each of 3 keepers had a machine,
and 20 relays shared 4 others. A power loss ended every process of a machine without closing its connections, and dropped its unsynced
writes to state and round keys. The processes started again 2 to 4 s later.

Five independent networks shared these machines, so that one fault met five different protocol steps. Four had rounds of 20 s and grace
periods of 5, 6, 7 and 8 s, and one had rounds of 23 s. `publish_timeout` was 90 s, and the checker's settle time 8 s. The collectors'
disks were limited to 100 operations per second, which stretched the time from proposal to result to about 6 s.

| Injected | Count |
|---|---|
| Power loss of one keeper | 13 |
| Power loss of all keepers, once together with the tally | 5 |
| Power loss of the tally, once inside a partition of 26 s, so that it vanished silently | 7 |
| Power loss of a machine with 5 relays and their sources | 5 |
| Partition of a keeper, of a site, of the tally, and of the tally in each direction alone | 5 |
| Tally destroyed during the vote, and replaced 34 s later with an empty disk and the same key | 1 |
| Full disk on a keeper for 15 s | 1 |
| Clock of the tally 3 s back, clock of a relay machine 3 s forward, and each step undone | 4 |

Eight of the power losses had random times and targets. By the logs, a power loss of a collector met a round at these steps:

| Step | Tally | A keeper |
|---|---|---|
| First second after the round's end | 5 | 27 |
| From the proposal to the last vote | 7 | 16 |
| From the last vote to the result | 5 | 33 |

| Rounds | Published | Required to be published | Of these, published | Totals flagged by the checker | Wrong totals |
|---|---|---|---|---|---|
| 243 | 238 | 224 | 224 | 5 | 0 |

- The 5 rounds without a result never had a descriptor: the tally was away from the time for it until the round's start.
- The replaced tally fetched all earlier results and served the same bytes. In the network whose log was read, that took under 4 s, and
  the two rounds that ended while it was away were published with all 20 relays within 11 s of its start.
- The keeper with the full disk exited with status 1 and the cause in its log, again after each restart. Once there was space, it voted
  and the waiting round was published. No other process exited by itself.
- The clock steps excluded no relay, although the checker was not told of them.

### The five flagged totals

The checker reported `exact` and `send-counted` once in each network, all for the relay whose clock had just stepped 3 s back. The cause
is in the probe. `probe.SendBatches` chooses a bin from the wall clock in slots of 3 s, but waits on the monotonic clock, so it used one
bin for two consecutive runs of `kalcount send`. The record shows both, with exit status 0. The checker assumes one run per bin and round.
Two runs sum to 45,812,285,440, and the five published values differ from that by -20, -78, 22, 55 and -63, with sigma 51.2. Every other
counter of those rounds passed. The check was not changed or repeated, so its verdict on this record remains a failure.

### Not covered

A clock step on a keeper; a relay that resumes from a checkpoint after a power loss, because its source failed with it; torn blocks; and
faults in a burst of more than 100 reports.

## 1,000 relay processes

`examples/workloads/wide-area.toml` ran with `kalcount-testnet host` and `check`: the tally on 8 cores, 6 keepers on 2 cores each, and the
relays on 9 machines with 4 cores each. The disks were not limited. All 3 rounds were published and exact, and excluded only the killed
relays. Times are in seconds, as `docs/testnet.md` defines them.

| Round | Included | Enrollment p50 | p99 | Maximum | Report p50 | p99 | Maximum | Finalize |
|---|---|---|---|---|---|---|---|---|
| 1 | 970 | 3.11 | 3.19 | 3.71 | 1.35 | 1.86 | 2.46 | 1.85 |
| 2 | 940 | 1.31 | 1.38 | 1.74 | 1.25 | 1.69 | 3.33 | 7.27 |
| 3 | 910 | 6.18 | 6.28 | 6.66 | 1.15 | 2.74 | 6.82 | 5.25 |

Peak memory was 113 MiB for the tally, 32 MiB for a keeper and 16 MiB for a relay.

**Surprise.** Enrollment and finalization vary by a factor of 4 to 5 between rounds, while the median report does not. Both wait for the
slowest of six connections from the tally to the keepers, which is also why the median enrollment is close to its p99. In round 2 one
keeper voted 3.6 s after all others, and in round 3 another 1.8 s after. A TCP connection that recovers slowly from loss would explain
it, but no packet trace was taken, and a loss-based congestion control was not measured.

## The whole plan at 4d5e467

A model that wrote none of the product ran commit 4d5e467 once, for 20 minutes, with the same machine sizes, networks, round trips, loss and disk limits.
Two networks, with rounds of 20 and 23 s, had `max_held_connections = 1`. In three samples their tallies held 7 to 10 connections, and the others 23 to 25.
Three relays with `checkpoint_interval` had their sources on a machine that never failed. The scripted faults above kept their times, 7 power losses were
drawn with the new seed 20270106, and further faults were aimed at suspended connections, prepared sums, assembled results and the tally's clock.

| Injected | Count |
|---|---|
| Power loss of one keeper | 13 |
| Power loss of two keepers for 16 s, during which a relay machine restarted | 1 |
| Power loss of all keepers, once together with the tally | 6 |
| Power loss of the tally, once inside a partition of 26 s | 8 |
| Power loss of a machine with 5 relays, twice near a round's start while the tally's clock was 3 s ahead or behind | 8 |
| Partition of a keeper (twice), of a site, of the tally, and of the tally in each direction alone | 6 |
| Partition of a relay machine from before a round's end until about the forecast | 2 |
| Partition of a relay machine for 75 s, which exceeds the limit of a suspension, 69 s | 1 |
| Tally destroyed 9 s after a round's end, and replaced 35 s later with an empty disk and the same key | 1 |
| Full disk on a keeper for 16 s | 1 |
| Clock step of 3 s on the tally (three times), two keepers and a relay machine, each undone later | 6 |

| Step that a collector's power loss met | Tally | A keeper |
|---|---|---|
| From the scheduled forecast to the scheduled deadline | 4 | 8 |
| From the proposal to the last vote | 5 | 17 |
| From the last vote to the result | 8 | 38 |

| Rounds | Published | Required to be published | Of these, published | Wrong totals | Violations |
|---|---|---|---|---|---|
| 283 | 274 | 241 | 241 | 0 | 0 |

The record holds 122,332 ticks, 110,219 acknowledgments and 7,638 completed runs of `kalcount send`. The checker was unchanged and not told of the clock steps.
With one tick deleted from a copy of the record, it reported `exact`.

- Of the 9 rounds without a result, 5 started while the tally was being replaced. The other 4 were described as the tally's partition of 26 s began,
  so the relays got the descriptor after the start, and the rounds expired without a report.
- **The reason given for those 4 misleads.** It begins "expired without the vote of" and names two or three keepers, not the same ones at every collector.
  The keepers had nothing to vote on. The reason goes on to mention too few reports, and no promise is broken.
- In one network with suspended connections, two relays reconnected only after the forecast, and the result includes them and is exact.
- The relay that resumed its checkpoint while two keepers were down acknowledged no tick as counted until they were back, in all five networks.
- Only the keeper with the full disk exited by itself, with status 1 and the cause in its log.

Not covered: a set that loses a relay after the forecast, `kalcount status`, mixed releases, torn blocks, and the tally's open file limit.

`examples/workloads/wide-area.toml` ran at the same time on 16 other machines, sized as above. All 3 rounds were published and exact, and excluded only the killed relays.

| Round | Included | Enrollment p50 | p99 | Maximum | Report p50 | p99 | Maximum | Finalize |
|---|---|---|---|---|---|---|---|---|
| 1 | 970 | 2.14 | 2.36 | 2.87 | 0.85 | 1.37 | 1.71 | 1.72 |
| 2 | 940 | 1.13 | 1.33 | 1.83 | 0.73 | 1.62 | 2.01 | 4.27 |
| 3 | 910 | 1.10 | 1.56 | 1.94 | 0.67 | 1.28 | 1.99 | 10.04 |

Peak memory was 87 MiB for the tally, 45 MiB for a keeper and 16 MiB for a relay. Finalization still waits for the slowest keeper: in round 3 one voted
7.0 s after the proposal, and 3.9 s after all others. The cause is unknown, because again no packet trace was taken.

## The whole plan at bc7b6be

A model that wrote none of the product ran commit bc7b6be once, for 20 minutes, without the wide-area workload. Machine sizes, networks, conditions, the
times of the faults, the seed 20270106 and the checker were those of 4d5e467, so its table of injected faults applies: 36 power losses, 9 partitions,
1 replaced tally, 1 full disk and 6 clock steps. Later commits were not run.

| Rounds | Published | Required to be published | Of these, published | Wrong totals | Violations |
|---|---|---|---|---|---|
| 292 | 285 | 256 | 256 | 0 | 0 |

With one tick deleted from a copy of the record, the checker reported `exact`. Only the keeper with the full disk exited by itself, with status 1 and the cause in its log.

- Of the 7 rounds without a result, 5 started while the tally was being replaced, and had no descriptor.
- The other 2 expired in the two networks with suspended connections, around the tally's partition of 26 s. One was described 0.4 s before the partition,
  and all 20 relays got the descriptor after the start; the three networks that hold their connections published the round with that start. The other was described
  1.6 s before its start, and 16 relays got the descriptor 0.2 to 0.8 s late. The checker required neither round. Their reason still begins "expired without the vote of".
- **Relays logged 86 false warnings, which the checker does not read.** "this relay will not be counted in a round" appeared for 9 results that include the relay
  and are exact. Each followed "report confirmed". When a restarted or replaced tally does not list the report, `forgetIfLost` in
  `internal/relay/submission.go` discards the confirmation and the relay submits again. The tally rejects that because the round is closed or its included set is fixed,
  and `requestConfirmation` treats every rejection as an exclusion. The logs of 4d5e467 hold 126 such warnings. This run changed nothing in the product.

## A new plan at fd3e8c2

A model that wrote none of the product ran commit fd3e8c2 once, for 18 minutes, with the machine sizes, networks, round trips, loss and disk limits of 4d5e467.
The scripted faults had new targets, times and orders, and 8 power losses were drawn with the new seed 61627. The checker now also compares the relays' logs and the
reasons of rounds with the outcomes. It was not told of clock steps or successors. The causes given below are model-labelled.

| Injected | Count |
|---|---|
| Power loss of the tally, once inside a partition of 25 s and once with its clock 12 s ahead | 12 |
| Power loss of one keeper, once with the loss of its disk; of two keepers for 15 s; of all keepers | 9; 1; 3 |
| Power loss of a machine with 5 relays, twice while the tally's clock was 12 s ahead or behind | 10 |
| Pause of the tally, a keeper and a relay machine, for 7 to 9 s | 3 |
| Partition of the tally (also in each direction alone), a site, a relay machine (once for 77 s), and a keeper past the expiry | 7 |
| Full disk on the tally and on a keeper | 2 |
| Tally destroyed, and replaced 36 s later with an empty disk and the same key | 1 |
| Clock step of the tally (-12, +12 and -70 s), two keepers (+12 and -12 s) and a relay machine (+3 s), each undone later | 6 |
| Keeper replaced by a successor: installed 6 rounds ahead in one network, copied over described rounds in another | 2 |

| Rounds | Published | Required to be published | Of these, published | Wrong totals | Flagged by the checker |
|---|---|---|---|---|---|
| 248 | 180 | 122 | 113 | 0 | 21 |

With one tick deleted from a copy of the record, the checker reported `exact`. No relay's log contradicted a result, in 3,621 statements. Only the collectors with a full disk
exited by themselves. Of the 68 rounds without a result, 14 name the keeper that lost its disk, 6 the keeper that was partitioned, and 5 too few reports. Another 34 had no
descriptor, because a collector was away. The other 9 are in the table below. The successor that was installed ahead cost no round.

| Flagged | Count | Cause |
|---|---|---|
| `bounded-wait` | 9 | The tally's clock was behind, and results came 16 to 24 s after the scheduled deadline. |
| `included` | 1 | The tally's clock was 12 s ahead. It proposed 2.9 s after the round's end, and rejected a healthy relay's report 0.5 s later. |
| `erasure` | 1 | A keeper's clock was 12 s behind, and it erased an unused round key 12 s after the expiry. |
| `published`, `keeper-blamed` | 9, 1 | An error of the test's script, in the network with the copied successor. |

The first three follow from "its deadlines move" in `docs/failures.md`. The first two were expected before the run, and the third was not. The verdict on this record remains a failure.

**The script's error.** Each machine derived the successor from the current round. The tally's replacement delayed that step to a round boundary, so one keeper got a file with a
later start than all others. The collectors then refused each other's evidence and described no further round, and all earlier results stayed exact. Because the intended fault had not
been injected, a second run of 4 minutes had only the two successors and the power losses of all keepers and of the tally that follow them, with 1 core per relay machine. The file
was copied 10 to 15 s before its start, and the tally described that round again. All 43 rounds were published with 20 relays and exact, and the checker flagged nothing.

Not covered: `kalcount status`, mixed releases, torn blocks, a relay's full disk, and wrong clocks at a majority of collectors.

`examples/workloads/wide-area.toml` ran at the same time with the seed 61627, sized as above. All 3 rounds were published and exact, and excluded only the killed relays.

| Round | Included | Enrollment p50 | p99 | Maximum | Report p50 | p99 | Maximum | Finalize |
|---|---|---|---|---|---|---|---|---|
| 1 | 970 | 2.04 | 2.30 | 2.65 | 1.27 | 2.06 | 2.70 | 1.89 |
| 2 | 940 | 1.34 | 1.53 | 2.02 | 1.14 | 1.59 | 3.29 | 3.57 |
| 3 | 910 | 3.36 | 4.57 | 5.01 | 1.01 | 1.47 | 2.74 | 2.89 |

Peak memory was 95 MiB for the tally, 43 MiB for a keeper and 16 MiB for a relay.

**Finalization waits for TCP's pacing.** The tally's sockets were sampled with `ss` every 0.2 s. It sends each keeper about 115 KB for the vote, and 497 KB after the releases.
On the slow connections, BBR's bandwidth estimate was 0.4 to 0.7 Mbit/s at the deadline. On two of them it had fallen from 55 and 29 Mbit/s during the forecast, which lost one segment.

| Round | To the last vote | Until the releases are back | To a majority of receipts | Slow step before the last vote |
|---|---|---|---|---|
| 2 | 1.8 | 0.6 | 1.2 | The request to keeper 0, for which all others wait, took 1.2 s without a retransmission. |
| 3 | 1.6 | 0.4 | 0.9 | The requests to two keepers took 1.2 and 1.4 s without a retransmission. |

That would also explain the longer times of earlier runs, which have no samples. Another congestion control was not measured.

## The same plan at e8a8c12

A model that wrote none of the product ran commit e8a8c12 once, for 17 minutes, with the plan and seed of fd3e8c2, the corrected successor script, and no wide-area workload.
The table of injected faults above applies. One slow power loss delayed the later faults of the first part by about 6 s more than at fd3e8c2. The causes below are model-labelled.

Before the run, the script that attributes flags to clock steps was narrowed to the three effects in `docs/failures.md`, each bounded by the step. On the record of fd3e8c2 it
explains exactly the 11 flags of the clock steps. It was not changed afterwards.

| Rounds | Published | Required to be published | Of these, published | Wrong totals | Violations | Documented effects of clock steps |
|---|---|---|---|---|---|---|
| 224 | 155 | 95 | 95 | 0 | 18 | 8 |

All 8 documented flags are `bounded-wait`: the tally's clock was behind, and results came 15 to 17 s after the scheduled deadline. Neither successor caused a flag.
Only the collectors with a full disk exited by themselves. **The verdict on this record is a failure**, and the run was not repeated.

| Violation | Count | Cause |
|---|---|---|
| `keeper-blamed` | 17 | One round in each of four networks, at every collector. Its reason names a keeper that lost power just before the expiry, and also one whose partition of 128 s ended 0.4 s before the last grace period. Another keeper reconnected to it 0.1 to 1.8 s into that period. Since e73cc21, `ListAbsent` counts from the reconnection, while the checker counts from the end of the fault. |
| `bounded-wait` | 1 | A result came 21.3 s after the replaced tally's start, and the checker allows 20 s. The tally was still storing earlier outcomes, on a disk of 100 operations per second that five tallies shared. |

**Afterwards.** f0b8431 allows for the reconnection [before it names a keeper](reasons-of-lost-rounds.md); it has not run on separate machines. The late result is not fixed.
The tally's log shows 21 earlier outcomes stored between 3 and 16 s after its start, while the open round's writes waited for the same disk. By reading, the ledger also holds its one mutex while it writes the record
or roster of a round without a result, so each aborted round that it fetches blocks the others. The next step is to release that mutex, and to fetch closed rounds one at a time while a round is past its end.

## A rewritten plan at cf41adc

A model that wrote none of the product ran commit cf41adc once, for 20 minutes. The earlier scripts were lost, so it wrote them afresh from this page, and a second model compared plan and judgment with
this page before the run. In a rehearsal on one machine, the plan gave `keeper-blamed` and `keeper-named` at e8a8c12. The rehearsal had no disk limit, and could not reproduce the late result. The causes below are model-labelled.

| Item | Setting |
|---|---|
| Machines | The tally and each of keepers 0 to 2 had 2 cores and 100 disk operations per second. Relay machine M, from 0 to 3, had 1 core and relays 5M to 5M+4 with their sources. |
| Sites | The tally alone; A with keeper 0 and relay machines 0 and 3; B with keeper 1 and machine 1; C with keeper 2 and machine 2. |
| Round trips | From the tally to A, B and C 100, 150 and 200 ms; A to B 120, A to C 180, B to C 140 ms. 1% loss each way, MTU 1,500, TCP BBR. |
| Networks | Rounds of 20 s with grace periods of 5, 6, 7 and 8 s, and of 23 s with 5 s. The second and the last had `max_held_connections = 1`. `publish_timeout` 90 s, settle time 8 s. |
| Sources | A tick source per relay. Relays 4, 9 and 14 had a `checkpoint_interval` of 2 s, and the others also the loop of `kalcount send`. |

Times are seconds from a multiple of 20 s, 10 s after the nodes' start. A pair is a fault's begin and the command that ended it. The power losses from 144.5 to 224 were drawn with the seed 61627,
by another generator than before, and those at 404.5, 418.8, 434.3 and 447.2 with the new seed 70107.

| Fault | Target and times |
|---|---|
| Power loss of the tally | 52-55, 144.5-147.1, 175.9-178.3, 200.2-202.7, 310-313, 404.5-407.2, 418.8-422.7, 1066.2-1069.2 |
| Power loss of a keeper | Keeper 0: 30-33. Keeper 1: 156.3-159.1, 187.3-190.2, 224-227.9, 434.3-436.3. Keeper 2: 252-255 with the loss of its disk, 447.2-450. |
| Power loss of all keepers | 71-74, 412-415 |
| Power loss of a relay machine | Machine 0: 42-45, 214.5-217.2, 1078.2-1081.2. Machine 1: 168.1-170.7, 1118.2-1121.2. |
| Pause | Relay machine 1: 81-89. Tally: 103-110. Keeper 1: 267-276. |
| Partition | Keeper 1: 1.2-4.2, 8.7-9.9, 14.4-15.5. Tally: 116-122 outbound, 282-288 inbound, 305-330. Relay machine 2: 127-204. Site B: 369-377. |
| Full disk | Keeper 0: 348-361. Tally: 380-390. Each restarted 2 s later. |
| Partition that ends 0.2 s before a last grace period | Keeper 1: 481.5-609.8, and a power loss of keeper 0 at 613.2-616.5. Keeper 2: 641.5-769.8, and a power loss of keeper 0 at 769.8-779. |
| Two keepers back on either side of an expiry | Power loss of keeper 1 at 816.5-912.5, and of keeper 2 at 816-923. |
| Tally destroyed, and replaced with an empty disk | 969.2-1006.1 |
| Clock step | Tally: -12 s at 1076-1099, +12 s at 1116-1131. Keeper 1: +12 s at 1102-1114. Keeper 0: -12 s at 1134-1153. Relay machine 2: +3 s at 1073-1113. |

The final read was at 1175. These rules were fixed before the run:

- A power loss ends when the node's process is spawned. The checkers of 723b663 and cf41adc both judge the record, and are not told of clock steps.
- Every flag is a violation, except the three effects of a collector's clock in `docs/failures.md`, each bounded by the step. None excuses a round that started before the replaced tally.

| Rounds | Published | Required to be published | Of these, published | Wrong totals | Violations | Documented effects of clock steps |
|---|---|---|---|---|---|---|
| 268 | 148 | 95 | 95 | 0 | 4 | 7 |

**The verdict on this record is a failure**, and the run was not repeated. Both checkers gave the same flags, and with one tick deleted the earlier one reported `exact` in each network. Of the 120 rounds without a result,
78 had no descriptor and 42 name keepers. Only collectors with a full disk exited by themselves. The documented flags are 5 late results while the tally's clock was behind, and 2 excluded relays while it was ahead.

**The 4 violations are `keeper-blamed`, for one round of the 23 s network at every collector.** Its reason names keeper 2, which returned after the expiry, and also keeper 1, whose process was spawned 2.1 s before the
last grace period. That process took 4.7 s to start, and keeper 0 reached it 3.6 s into the period, where `ListAbsent` allows 3 s. The reason thus agrees with what the collectors could observe. If the fault is taken to end at the
keeper's log line `started`, both checkers drop the 4 flags, but that rule was chosen after the run.

A start took 0.5 to 1.0 s with an empty disk, 3.3 to 6.8 s after these two outages with 25 to 28 closed rounds, and at most 3.5 s otherwise. By reading, a collector loads each round's record before it listens,
as at 723b663. Reads from a cold cache on the shared disk would explain the times, but were not traced.

**Neither violation of e8a8c12 recurred.** Of the 8 rounds whose last grace period followed a partition's end, 7 were aborted and name only keeper 0, and 1 was published. The replaced tally had more history than
at e8a8c12, and published the rounds that had ended while it was away before it had stored that history. Times are seconds from its spawning.

| Round and grace period | Closed rounds to fetch | Of these, aborted | First result served | Last of those rounds served | The checker's limit | Last earlier outcome stored |
|---|---|---|---|---|---|---|
| 20 s, 5 s | 32 | 8 | 12.0 | 13.2 | 18 | 21.5 |
| 20 s, 6 s | 32 | 9 | 11.4 | 12.5 | 20 | 21.4 |
| 20 s, 7 s | 32 | 9 | 13.9 | 14.1 | 22 | 22.0 |
| 20 s, 8 s | 31 | 9 | 9.9 | 14.1 | 24 | 21.8 |
| 23 s, 5 s | 27 | 7 | 8.1 | 13.5 | 18 | 22.4 |

Not covered: successors, a clock step of 70 s, a collector's power loss with a wrong clock, a relay that resumes a checkpoint while its source survives, a relay's full disk, `kalcount status`, mixed releases, torn blocks, and the wide-area workload.

## The same plan at 590eef3

Commit 590eef3 names a late keeper only if no keeper is absent at the expiry. Another model that wrote none of the product ran it once, with the same scripts, seeds, conditions and rules. To fit the budget, each collector's machine had
1 core instead of 2. Both round durations had the same phase as before, and each step began from 0.3 s earlier to 1.8 s later. The causes below are model-labelled.

| Rounds | Published | Required to be published | Of these, published | Wrong totals | Violations | Documented effects of clock steps |
|---|---|---|---|---|---|---|
| 272 | 151 | 91 | 91 | 0 | 0 | 6 |

**The verdict is a pass.** The checkers of 723b663 and 590eef3 gave the same flags: 5 late results while the tally's clock was behind, and 1 excluded relay while it was ahead. With one tick deleted, the earlier checker reported `exact` in each network.
Of the 121 rounds without a result, 78 had no descriptor and 43 name keepers. The tally's disk filled 0.2 s earlier, just before a round's end, so 4 rounds that were required at cf41adc were optional. They were published.

**The run repeats the schedule of the failure, but does not test the fix.** The round of the 23 s network names only keeper 2. Keeper 1 started faster, though, and keeper 0 reached it within the 3 s that `ListAbsent` allows,
so by reading cf41adc would have given the same reason. In the 20 s networks, keeper 0 reached it only after the expiry. The evidence for the fix is `TestLateKeeperIsNotAbsentIfAnotherDoesNotAnswer`.

| Keeper 1 in the 23 s network, in seconds | cf41adc | 590eef3 |
|---|---|---|
| Spawned, before the last grace period | 2.1 | 2.2 |
| Duration of its start | 4.7 | 3.8 |
| Reached by keeper 0, into the last grace period | 3.6 | 2.7 |

Both long partitions ended 0.3 s before a last grace period. Of those 8 rounds, 7 were aborted and name only keeper 0, and 1 was published. The replaced tally had 27 to 32 closed rounds to fetch. It served the rounds that had ended
while it was away 8.9 to 14.9 s after its spawning, against limits of 18 to 24 s, and had stored the history after 18.4 to 23.7 s. What the previous run did not cover, this one does not either.

## Network namespaces on one machine

No separate machines were available after 590eef3. **Everything below ran on one machine**, on 8 of its 32 cores, while other tests used it too. A model that wrote none of the product put each host in a network namespace.
The kernel has no netem, so a program forwarded the packets between TUN devices, with the sites, round trips and MTU of cf41adc and random loss. TCP was the kernel's, and all state was on tmpfs. The scripts are not in the repository.

### Does the stall timeout exclude healthy relays?

The [timeout for a stalled record](stalled-connections.md) could close connections that are only slow. `kalcount-testnet host` and `check` compared 6ae4b6f, which lacks it, with 7b31fc6, whose transport is that of 49fa4aa.

| Item | Setting |
|---|---|
| Network | 90 relays on 3 hosts, one of them with CUBIC instead of BBR; 3 keepers; 2,000 counters; 5 rounds of 20 s; a grace period of 10 s; 1% loss each way |
| Runs | Seeds 1 to 3, each with held and with suspended connections. Seeds do not fix which packets are lost. |
| Outage, pause | Total loss or SIGSTOP for 2, 3, 4, 5 and 6 s in rounds 1 to 5, inside each burst of enrollments and of reports |
| Restart | The tally is killed for 2 s after half of each round's reports; 4 rounds. These conditions were added after reading the change, and the others before. |
| Bottleneck | 1,000 relays, 6 keepers, 2 rounds of 40 s and a grace period of 20 s. The tally receives 60 and sends 20 Mbit/s, through queues of 96 KB. The reports need about 11 s of that link. |

Each pair is 6ae4b6f / 7b31fc6. Exclusions are summed over all rounds; times and handshakes are those of the worst run. The last column is one later run with seed 1.

| Condition | Healthy relays excluded | Enrollment p99, s | Report p99, s | Handshakes per relay | Excluded at 49fa4aa |
|---|---|---|---|---|---|
| 1% loss | 0 / 0 of 2,700 | 4.8 / 3.8 | 2.2 / 2.3 | 0 / 0 | 0 of 900 |
| 5% loss | 0 / 0 of 2,700 | 5.2 / 9.1 | 4.4 / 4.0 | 0 / 0 | 0 of 900 |
| 5% loss, grace period of 5 s | 7 / 2 of 2,700 | 5.6 / 5.1 | 4.1 / 4.6 | 0 / 0 | 1 of 900 |
| 10% loss | 2 / 3 of 2,700 | 11.3 / 10.9 | 8.7 / 7.0 | 0.02 / 0.02 | 0 of 900 |
| Outages | 3 / 0 of 2,700 | 17.5 / 10.6 | 13.6 / 11.7 | 0.43 / 1.36 | 0 of 900 |
| Pauses of the tally | 0 / 0 of 2,700 | 9.8 / 8.6 | 6.7 / 7.1 | 0 / 0 | 0 of 900 |
| Pauses of all relays | 2 / 0 of 2,700 | 8.6 / 8.5 | 9.8 / 8.8 | 0.18 / 0.74 | 0 of 900 |
| Restarts, 10% loss | 6 / 5 of 2,160 | 9.0 / 9.4 | 12.7 / 13.0 | 4.01 / 4.04 | 1 of 720 |
| Bottleneck, held, seeds 4 and 5 | 13 / 9 of 4,000 | 10.3 / 12.9 | 38.4 / 28.7 | 0.72 / 0.95 | 6 of 2,000 |
| Bottleneck, suspended, seeds 1 to 5 | 20 / 20 of 10,000 | 19.7 / 28.3 | 30.5 / 27.4 | 0.88 / 0.75 | 1 of 2,000 |
| Bottleneck and restarts, held | 0 / 0 of 6,000 | 8.4 / 11.6 | 25.6 / 25.9 | 2.77 / 3.13 | 0 of 2,000 |
| Bottleneck and restarts, suspended | not run | | | | 0 of 2,000 |

Every round in the table was published and exact. **The timeout does close healthy connections, but these runs show no more exclusions:** 53 without it and 39 with it. Behind the bottleneck, a run's logs held from 2 to 485 lines
about a stalled record. The counts are too small to rule out a small effect. Both commits ran at the same time, except in the rows from "Outages" to "Restarts, 10% loss", whose times also differ by the machine's load.

- **The suspended bottleneck was at first worse in every run:** seeds 1 to 3 excluded 2, 2 and 1 relays without the timeout, and 3, 4 and 4 with it. None of those 11 logged a stall. Seeds 4 to 6 were then added. With 4,000 relays at once, they were short of CPU.
- **Seed 6 is not in the table.** At a load average of 370 the median report took 30 s with either commit. 6ae4b6f published 0 of 4 rounds, and 7b31fc6 published 1, which was exact.
- The bottleneck first had 20 Mbit/s both ways, too little for the reports, and 6ae4b6f published nothing. The rate was raised before any run of the change. One batch of earlier commits was discarded because the machine ran out of process IDs.

### The fault plan at 49fa4aa

The plan of cf41adc ran with the `kalcount` binary and `promise-probe`, and with these differences:

- A power loss was SIGKILL while the host's packets were dropped, after which its sockets were destroyed. Peers saw no close, but no write was lost.
- Clocks did not step, disks had no rate limit, and the rounds of 23 s had another phase in each run.
- Two sets of the five networks ran at once, for 555 s. One had the faults up to 450 s, and the tally's replacement 500 s early. The other had those from 481.5 to 923 s, 480 s early, and the last three power losses, 600 s early.

By the rule fixed beforehand, every flag of the checker of 6ae4b6f or of the current one is a violation, and so is any exit of a node without a full disk. Each commit ran once.

| Commit | Rounds | Published | Required to be published | Of these, published | Wrong totals | Violations |
|---|---|---|---|---|---|---|
| 7b31fc6, the rehearsal | 252 | 145 | 84 | 84 | 0 | 0 |
| 6280522 | 252 | 150 | 83 | 83 | 0 | 0 |
| 49fa4aa | 254 | 153 | 84 | 84 | 0 | 0 |

**The verdict is a pass.** With one relay's every hundredth tick deleted, the checker reported `exact` in each network. Of the 101 rounds without a result at 49fa4aa, 76 were listed by no collector and 25 name a keeper.
Only collectors with a full disk exited by themselves, with status 1 and the cause in their logs.

One machine does not cover the loss of unsynced writes, and so says nothing about the fsyncs. Nor does it cover slow disks, cold caches or separate clocks. The late result of e8a8c12 and the slow start of cf41adc could therefore
not have recurred here. What the run at cf41adc did not cover, this one does not either.
