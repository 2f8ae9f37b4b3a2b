# Growth to 250,000 relays, on separate machines

**Problem.** One tally's link and CPU bound the network, and a failure at the peak nearly lost relays. This entry follows the bottleneck through the sizes; [performance.md](../docs/performance.md) has the current figures.

**Method.** `kalcount-testnet host` and `check` ran on virtual machines of 8 cores (AMD EPYC, Linux, BBR, MTU 60,000, 20,000 open files), one per collector node and one per 4,000 to 5,000 relays, whose state was in memory.
Traffic passes through a tunnel on the machines' own cores, and machines differ by up to a factor of 2. Every round below was published, exact and, in protocol 2, had every running relay. Times are seconds. Causes are model-labelled.

## Rooflines

A relay uploads 7 KB to enroll and on average 39 KB to report. A plain TCP server, with one connection per upload, took 13,000 enrollments or 5,000 reports per second; the latter is the link's 195 MB/s. That was one machine; the tally on another took 320 MB/s.
A keeper needs 0.23 ms of CPU per enrollment, and with its tunnel handles 25,000 per second. A machine of 5,000 relays needs 3.5 s to create their enrollments, which a real relay does on its own.

| Relays | Tally nodes | Enrollment | Reports | Finalize | Sum |
|---|---|---|---|---|---|
| 6,500 | 3 | 0.3, keepers | 0.4, links | 0.2 | 0.9 |
| 100,000 | 1 | 7.7, link | 19.4, link; 11.8 at 320 MB/s | 1 | 28; 20.5 |
| 100,000 | 3 | 4, keepers | 6.5, links | 1 | 11.5 |
| 100,000 | 6 | 4, keepers and the relays' machines | 3.2, links | 1 | 8.2 |
| 250,000 | 12 | 10, keepers | 4.0, links | 2.5 | 16.5 |

Finalize is as measured, and includes a client's download and verification of 110 bytes per relay. **Whether one node can reach 25 s depends on the machine.** Beyond 3 tally nodes the keepers bound enrollment, because every keeper sees every relay.

## What each change gained

| Symptom | Cause | Change | Gain |
|---|---|---|---|
| Bursts followed the [announced time](admission.md), with half of the cores idle | The handshake was timed at the first announcement, while all relays connected, and by the bursts' length read about twice too long | It is timed before the node accepts connections. | 6 nodes: 21.6 and 24.8 to 12.5 and 11.8. The second run also had fewer heartbeats and cheaper layers. |
| Each of 6 nodes had 36,000 connections for 16,700 relays | Relays kept polling every node that they had probed at the start, and the announcement counted connections | It counts the roster's share among the nodes that answer. A suspended connection without a call is closed. | Reports: 5.1 and 4.8 to 6.5 and 4.3; their 99th percentile 4.9 and 4.6 to 4.2 and 4.1. |
| Relays left a silent node only after 11.5 s | A probe's timeout included the announced time for reconnections | The two changes above | Last report: 20.8 to 14.6 |
| | That time includes handshakes, which a probe does not wait for | The timeout includes only the longer burst. | The 99th percentile fell from 12.8 to 8.3, but the last report took 15.2, on other machines. |
| Recovery from an outage of 8 s took 72 s | All 100,000 relays came within 30 s, and the node completes about 2,600 handshakes with reports per second. A relay whose dial was dropped waited another 30 s. | Relays without a request wait one more interval. | 71.9 to 33.6 |
| A keeper peaked at 2.5 GiB | Its heap could grow by 400% | 100%, with the tally's ballast | 816 MiB, after one round instead of two; at 100,000 relays 683 to 363. CPU per relay stayed at 0.23 ms. |
| Single relays recorded 1,500 dials in a second | A redial loop ran between its deadline and its context's timer | It checks the deadline. | No packet had been sent. |

**A wrong guess.** I took the late failover for the timeout of an unconfirmed request, 15 s. The relays' dials showed a constant 11.5 s instead, and no random delay after it: in real time a comparison with a slightly later
reading of the clock had skipped that delay, while the simulation applied it. Skipping it is now the rule, since the requests are already spread.

## Runs

A cell has each round. Commit 1564bd2 has all changes above. Its rounds were shortened or lengthened by a few seconds, or to about a minute, to save machine time.

| Figure | 6028007 | With the first three changes and that for recovery | 1564bd2 | Target |
|---|---|---|---|---|
| Turnaround, 6,500 relays, 3 nodes per collector | 2.23, 1.95, on 6 relay machines | | 1.62, 1.60, 1.45, 1.41, 1.71, on 13 | 1.5 |
| 100,000 on 1 node | 41.1, 36.9 | | 27.9, 25.3 | 25 |
| On 3 | 26.7, 24.4 | | 30.2, 22.7 | |
| On 6 | 21.6, 24.8 | 12.4, 10.8 | 19.2, 14.4 | 10 |
| Last report, when one of the 6 fails in the burst | 20.8, paused | 14.6, paused | 15.2, destroyed | 15 |
| Recovery of the only node after 8 s | 71.9 | 33.6 | 22.2 | 30 |
| 250,000 on 12 | | 24.3, 21.8 | 25.2 | 30 |
| Its peak memory, tally / keeper, MiB | | 1,669 / 2,534 | 2,191 / 816 | 2,048 |

The last column had newly rented machines, so its differences are not those of the code alone. Its single node had the faster link. In its run with 6 nodes, the host of one withheld up to 5 of its 8 cores.
The other nodes finished round 2's enrollments after 4.9 s instead of 8.4. In that run's first round 6% of the relays enrolled at a second node. The shorter timeout for probes may have added to that; no run separates the two.

| Reports at 1564bd2, worst round | Per second, until the last | Median | 99th percentile | Maximum |
|---|---|---|---|---|
| 1 node, 100,000 relays | 7,100 | 7.2 | 13.6 | 13.7 |
| 3 nodes | 8,900 | 3.7 | 7.9 | 11.0 |
| 6 nodes | 14,500 | 2.1 | 5.4 | 6.7 |
| 12 nodes, 250,000 relays | 36,900 | 2.9 | 5.7 | 6.6 |

### After fencing, encrypted ballots and the faster failover

Commit 13e7f56 also has a shard per 1,000 relays, and no announced delay below 0.5 s of queue. It ran on two new groups of machines, X of 34 and Y of 27. Three nodes and 250,000 relays were not measured again.

| Run | Machines; round length | Enrollment | Last report | Finalize | Result |
|---|---|---|---|---|---|
| 6,500 relays, 3 nodes per collector | X; 20 | 0.35 to 0.55 | 0.70 to 0.86 | 0.25 to 0.31 | Turnaround 1.63, 1.56, 1.40, 1.45, 1.30 |
| The same, tally node 0 paused in round 2's reports | X; 20 | 0.68, 0.31, 0.48 | 0.71, 2.47, 0.83 | 0.32, 0.51, 0.20 | 99th percentile 0.41, 2.28, 0.50 |
| 100,000 on 6 nodes | X; 65 | 6.1, 5.5 | 3.6, 3.9 | 0.7, 0.7 | Turnaround 10.4, 10.1; 1,004 MiB |
| Its round 3: node 1 stopped 1.5 s into the reports, and then destroyed | | 6.0 | 12.7 | 3.4 | 99th percentile 7.9; nobody excluded |
| 100,000 on 1 node | Y; 89 | 14.2, 13.7 | 18.1, 18.0 | 0.7, 0.8 | Turnaround 33.0, 32.5; 1,839 MiB |
| That node down for 8 s | Y; 91 | 15.9 | 110.2 | | Recovery 87.6 |
| Control: the same at 1564bd2 | Y; 88 | 13.2 | 93.9 | | Recovery 74.4 |
| That node down for 8 s | X; 116 | 12.1 | 47.0 | | Recovery 28.3 |

**One node is 5 to 7 s slower than in the run of 1564bd2, probably because of the machine.** Its reports ran at about 205 MB/s, near the slower link of the rooflines. On Y, half of the reports took 8.5, 9.4 and 13.5 s, and 10.9 in the control.
The enrollments took 0.5 to 2.7 s longer than the control's, which these few rounds cannot separate from stolen CPU time. A full control and a second run on X were cancelled before their first reports, to free the machines for the last two rows.

**Shortening the outage's round changed the experiment.** The workload has 120 s. With 91, the next round's 100,000 enrollments began 23 s after the node's return, when three quarters of the outstanding reports had arrived at 1,850 per second.
The other 11,000 then competed with them and took another minute. The control behaves alike, so the weakness is older than these changes. With 116 s the recovery ended before the enrollments.

## What is missed

| Row | Profile | Options |
|---|---|---|
| 6,500 relays | 99% of the reports are confirmed within 0.48 s, and the last after 0.7 to 0.84. | The tail fits one retransmission timeout; it was not traced. |
| 3 and 6 nodes | A burst ends with its slowest node. The keepers and the relays' machines need 4 s for the enrollments. A relay that waits for the keepers probes its node, which more than doubled one node's requests. | The measured interval includes those probes, so 3 nodes paced enrollments at 2,700 per second each, with half of their cores idle. Probing less would slow the failover; not tried. |
| Memory at 250,000 | All relays started at once and tried several nodes. In the first run node 0 had 70,000 connections for 21,000 relays, and a node keeps their state for minutes. The other nodes peaked at 1,614 MiB. | Closing an idle connection instead of suspending it would cost a slow relay a handshake. Not built. |
| One node | 6.1 of 8 cores are busy in both bursts, 2.8 of them in the kernel and the tunnel. Reports run at the link's rate. Enrollments reach 7,000 to 8,000 per second, since the node also forwards and logs each. | An announcement shorter than the link allows lowered the reports from 5,600 to 4,500 per second: a relay that waits in the queue reads the time twice. Only smaller reports or more nodes help. |
| Recovery during the next enrollments | Each kind of burst is announced as if it had the node to itself, and outstanding reports have no priority. | A schedule whose enroll window opens after the report deadline keeps them apart, unless the outage is long. No priority was built. |
| Recovery, in the run of 33.6 s | 3.7 s pass while the tally replays 700 MB of enrollments. Each relay then dials once within the announced 27 s. | A shorter interval would do when half of the relays have reported, and overload the node when none has. An index beside the log would save about 3 s for a second file to keep consistent. Neither was built. |

## With upload grants, on one machine

The runs on 3 cores have 2 keepers, 400 counters and a sketch of 64 bits. `swarm` shares the cores among the relays and all collectors, so the large runs had about an eighth of the CPU that the separate machines have, while each node announced its time as if it had its own.

| Run | Outcome |
|---|---|
| 100,000 relays, 6 nodes, 32 cores, grace period 30 s | **No result within 400 s.** 20 cores were busy on average, nodes ran out of sockets, and collectors failed each other's polls. |
| 9,000 relays, 3 nodes, 3 cores, grace period 12 s | **Aborted**, with 3,448 reports. In a second run, one process of relays sent about 1,000 grant requests and probes per second, and 40 enrollments. |
| The same with 60 s | Every relay enrolled within 9 s, with 22,000 grant requests and 13,000 statuses. |
| 4,500 suspended relays, 3 nodes, 3 cores, 12 s | Exact. Enrollment 3.3 s, reports 2.4, and finalize with the consent 1.6, at a poll interval of 6. |
| Its next round, with a node paused 1.5 s into the reports | Exact, with every running relay. The last report came after 4.6 s: its relay probed at 2.7 s and left the node at 4.6. Finalize took 4.1 s, with the moved deadline. |

A queued relay repeats its request after 0.4 s plus the extra timeout, which is at most a sixth of the grace period, and probes if the answer is late. Once the CPU is saturated, those requests keep it so. The relays' processes took 70% of the CPU time.

| Trial, at 9,000 relays and 30 s | Enrollment, s | Statuses |
|---|---|---|
| None | 9, 9 | 15,600, 17,000 |
| [The accept time as the least extra timeout](experiments/accept-time-as-extra-timeout.patch) | 8, 7 | 10,200, 10,100 |
| A first window of 3 MiB/s | 9 | 11,600, 10,200 |
| An announced time 2.5 times as long | 9, 8 | 12,800, 10,600 |
| That extra timeout, with a nominal round trip of 300 ms | 10 | 10,500 |
| And no window at all | 12 | 15,500 |

**A wrong guess.** The first seconds had only 100 enrollments each, so I blamed the window. Without it nothing improved, though other tests shared the cores in the last two rows. No trial is in the product, and the first would delay every failover. I also took the load generator for the only bottleneck, which [separate machines](#with-upload-grants-on-separate-machines) disproved.

**What grows with the roster.** Consents are now [bitmaps](suspended-connections.md#polls-for-the-commitment), and sequence numbers [varints](idle-relays.md). Progress flags stay a byte per relay and pair of nodes: 46 KB/s per node at 250,000 relays and the default schedule (derived).
A profile of a node with a roster of 250,000 and 6,000 running relays showed no work per request that follows the roster.

## With upload grants, on separate machines

**Questions**, each written before its run. One machine cannot answer them, because its relays take the collectors' CPU time.

1. Does the queue of grants drain with 100,000 relays on 6 nodes, and what delays the last report? 32 machines, with a trace of each call.
2. Do the shorter critical sections remove the probes' wait, and what bounds each phase then? The same size.
3. Do 6,500 relays and replicated collectors survive power losses and partitions in the bursts, with today's intake and state files? 25 machines.
4. What do 100,000 relays take once their own machines are not saturated? 40 machines for relays in place of 20, and 6 to spare.
5. Do 250,000 relays on 12 nodes take 25 s and under 2 GiB per node? 80 machines for relays, and 6 to spare.
6. How much of the miss at 100,000 is due to a report deadline that coincides with the next enrollments? The fourth run's size, without the trace. Then, on some of those machines: what do 6,500 relays take without a fault?

### Runs with grants

Every round passed `kalcount-testnet check`. Runs 1, 2, 4 and 5 had the profiler, and a trace of each call and of the grant queue. From run 4 on, a loop of 4 s on all cores first scored each machine: the fastest ran the collectors, and the six slowest nothing.
That helped little, because the stolen CPU time moves between machines within minutes. The runs took 467 core-hours in all, of which 28 passed before the first run's results were fetched.

| Run | Code | Relay machines; typical score | Enrollment | Last report | Finalize | Turnaround | MiB, tally / keeper |
|---|---|---|---|---|---|---|---|
| 1 | 4cacacfe | 20 | 8.1, 8.3 | 5.9, 23.3 | 8.0, 11.0 | 22.0, 42.7 | 1,520 / 863 |
| 2 | With the fixes of d481bc18 | 20 | 18.0, 15.5 | 15.5, 13.6 | 8.6, 7.5 | 42.0, 36.6 | 1,677 / 904 |
| 4 | And of 93e8af72 | 40; 68 | 9.3, 3.8 | 4.6, 4.3 | 6.5, 2.7 | 20.5, 10.7 | 1,263 / 923 |
| 6, with an enroll window of 30 s | 9fd471c2 | 40; 54 | 9.5, 7.7 | 6.6, 5.3 | 3.5, 3.4 | 19.6, 16.4 | 1,232 / 604 |
| Roofline, 100,000 | | | 4, keepers | 2.5 to 3.8 | 2.4 | 8.9 to 10.2 | |
| 5, 250,000 | With the fixes of e27b78e4 | 80; 52 | 12.6, 24.5 | 10.1, 15.1 | 15.8, 15.5 | 38.5, 55.2 | 2,647 / 2,133 |
| Roofline, 250,000 | | | 10, keepers | 3.1 to 4.8 | 4.5 | 17.6 to 19.3 | |
| 6, 6,500 | 9fd471c2 | 13 | 1.3, 1.1, 2.1, 1.3 | 0.8, 0.7, 0.6, 0.6 | 0.4, 0.4, 0.3, 0.4 | 2.5, 2.2, 3.0, 2.3 | 210 / 134 |

The reports' roofline is the links' at 320 to 195 MB/s, plus the hundredth of the grace period by which a relay rounds up its seal. That of finalize is derived: 0.3 s to close the shards, 1.2 s for the [consent](suspended-connections.md#polls-for-the-commitment) and 0.9 s for the result.
The first and the last grow with the roster. v0.2.0 had no consent, so its 10.1 s at 100,000 would now be about 12.

| Round 3, in which a tally node goes silent | Run 1 | 2 | 4 | 6 |
|---|---|---|---|---|
| Last report; 99th percentile | 6.4; 5.6 | 11.2; 6.7 | 9.3; 5.7 | 9.7; 6.5 |
| Finalize, with the moved deadline | 14.2 | 9.9 | 10.0 | 8.2 |
| Enrollment | 12.5 | 23.7 | 6.4 | 4.5 |

**The queue drains, and the grants were not the bottleneck.** Run 1 sent 1.6 grant requests and 0.7 probes per enrollment. Its trace showed these causes:

| Symptom | Cause | Change | Gain |
|---|---|---|---|
| Probes waited 1 to 2 s with two or three cores idle, and `Step` ran once per second | [Three global mutexes](bugs/requests-starve-the-tally.md), one taken under the other | A mutex per connection; an outer mutex for relays; no grant queue or sibling list in a status; `close` outside the server's mutex | One node's time spent waiting for mutexes: 222,000 s in run 1, and 7,200 s in run 4. They were made together, and run 4 had other machines. |
| The last report came after 23 s | [Abandoned tickets](bugs/abandoned-tickets-spread-reports.md) made a node announce a spread of 260 s | Only active tickets count | No later trace had such a spread. |
| Lists of the siblings were a quarter of all allocations | One per status, and one per shard and step | One per step | 5.6 to 3.0 GB without the first; the second was not measured. |
| A keeper peaked at 923 MiB | Audit shares have doubled its live heap | It may grow by 50% instead of 100% | 604 MiB in run 6, whose schedule differs too |

**Run 2 was slower than run 1, although its mutexes no longer stalled.** One tally node and one relay machine lost 3 to 4 of their 8 cores, and most of the last relays were theirs. The other relay machines were nearly saturated too, and returned an enrollment about 200 ms after its grant, where the window assumes 91.
Real relays have their own CPU, so later runs have half as many per machine. No run compares old and new code on the same machines.

**The reports' tail.** The traced stragglers had one of three causes: that spread; a machine with stolen CPU time; or a relay that had left a slow node, whose report then waited up to 4 s at a shard's second proposer. Without them, in run 4, the last report came 0.2 and 0.3 s after the 99th percentile.
I did not trace d549214, whose 9.8 s preceded the grants.

### A saturated CPU

The announced extra timeout follows the link, and is 0 while the rate grows. A node that lacks CPU time therefore still got a request per waiting relay every 0.4 s. Relays then dialed the other nodes, and a handshake costs as much as an enrollment.
A relay now takes **twice the lateness of its node's slowest answer** as its least extra timeout, until it is idle. A node that fails without having been slow is left as soon as before.

These runs of `swarm` have 3 tally nodes, 2 keepers, 400 counters and a grace period of 12 s. All processes share the cores, on a machine with other load.

| Relays; cores | Variant | Enrollment | Reports | Turnaround | Grant requests, thousands |
|---|---|---|---|---|---|
| 9,000; 2 | 4cacacfe | | | No result | |
| | The mutex changes | 43.9 | 11.2 | 57.4 | 22 |
| 9,000; 3, in turn | The mutex changes | 5.4, 16.8, 10.4 | 7.5, 5.6, 5.9 | 14.4, 23.4, 17.3 | 48, 28, 25 |
| | **Twice the lateness** | 8.4, 5.7, 4.7 | 6.3, 6.7, 6.4 | 15.8, 13.3, 12.1 | 22, 26, 25 |
| 4,000; 1 | The mutex changes | 11.8 | 21.2 | 52.5 | 48 |
| | **Twice the lateness** | 33.9 | 8.7 | 44.2 | 13 |
| | Four times | 35.0 | 6.8 | 43.1 | 9 |
| | Four times, up to a third of the grace period | 23.2 | 8.7 | 34.1 | 13 |

The runs vary more than the last three variants differ, so I took the factor that delays a failover least. **Overload still lowers the throughput.** On one core, an enrollment burst that needs 8 s of CPU time took up to 35 s:
a first probe that takes over a second still starts handshakes, which took up to 18 s there. Priority for established connections over handshakes was not built. 100,000 relays did not run on one machine again.

### Faults with grants

Run 3 had the fixes of d481bc18 and the first seven rounds of `machine-faults.toml`, with the [earlier method](several-machines.md#method). It ran once. All seven rounds were published and exact, with every relay whose machine had no fault.

| Round | Fault | Last report | Finalize |
|---|---|---|---|
| 1 | Node 0 of every collector loses power in the reports | 3.0 | 0.9 |
| 2 | Node 1 of each is partitioned over the reports, the deadline and the enrollments | 2.4 | 1.2 |
| 3 | None | 2.3 | 0.9 |
| 4 | Everything that node 0 of each sends is lost, over the same phases | 2.5 | 0.8 |
| 5 | Node 2 of each loses power in the enrollments, and all 21 nodes 0.15 s after the deadline | 1.6 | 18.4 |
| 6 | A quarter of the relays lose power in the reports | 7.7 | 0.8 |
| 7 | All 21 nodes lose power in the reports | 19.5 | 10.2 |

### What is missed with grants

| Row | Profile | Options, none built |
|---|---|---|
| 100,000 in 10 s | The best round took 10.7 s. In the other one of run 4, a keeper lost half of its cores and needed 9.3 s for what the others did in about 4. In run 6, several machines lost over 2 cores in each burst. | An enrollment counts until every keeper holds it, so only dedicated machines help. |
| Finalize | Where the next enrollments begin at the deadline, the shards closed in 0.3 s if they came first, and otherwise in 4 s, or in 10 s at 250,000. | Pausing the enrollments would lengthen those by as much. The shipped schedule has no such overlap. |
| 250,000 in 25 s | That overlap, and a keeper and the coordinator that lost half of their cores. It did not run without the overlap. | |
| 2 GiB at 250,000 | The profiled tally node stayed at 1,751 MiB, and keeper 0 at about 1,000, until a closing met the enrollments. At its peak the former held six results of 24 MB in transfer, and about 20 buffers of a proposal's size. A keeper's audit shares take over 500 MB for three rounds. | Accept one copy of a result at a time. Keep the shares in the part log. |
| 6,500 in 1.5 s | Enrollment takes 1.1 to 2.1 s, against 0.35 to 0.55 at 13e7f56. This run had no trace. | |

Not run with grants: 100,000 relays on one or three nodes, their recovery from an outage, and wide-area links on separate machines.

## Protocol 1

With 27 such machines, v0.1.0 took 5.0 s at 6,500 relays and 39 s at 100,000, in 1.9 GiB. These findings still shape the transport.

| Finding | Decision |
|---|---|
| At 18,000 relays the tally idled for 2 s while its kernel held 500 MB. Reports that waited for a retransmission held the whole memory budget. | A frame waits in the kernel until it has arrived. The median report fell from 3.9 to 6.5 s to about 2.6. A larger budget would spend the memory that it saves. |
| Simultaneous reports overflowed the link, and TCP's backoff delayed the last until 14.5 s. | Random delays, at first from constants and now [announced](admission.md). The retransmission timeout is at most 2 s. Linear timeouts were left out, because they add load to a congested link. |
| With 25,000 relays and 18,464 sockets, relays took turns. Handshakes were 55% of the profile, and 3% of the running relays were excluded. | [Suspended connections](suspended-connections.md). |
| Enrollments waited in memory for a slower disk. | A handler writes them itself once 512 wait: 583 to 671 MiB fell to 489. |
| Enrollments faster than the tally's rate overflowed its accept queue. Repeated SYN segments took a third of the link, and single relays backed off for 112 s. | Overload costs more than it saves, so a node that suspends connections never starts with no delay. |
| A slow recovery on one machine was blamed on handshakes. A timeline showed 3,500 relays saving their reports to the tally's disk. | No change: real relays do not share that disk. |
