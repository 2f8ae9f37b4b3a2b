# The tally's intake under overload

**Problem.** At the design stage, three tally nodes on links of 50 Mbit/s confirmed 0 of 6,500 reports in 112 s without any fault, and received 670 MB each. With one node down it was 0 after 230 s, and
under BBR 2,203 after 63 s. A single node finished in 61 s, so the replication was the cause. With vectors of 1.2 MB, 24 MB of reports caused over 320 MB at the nodes, against 29 MB at a single one.
With 250,000 relays the tally had admitted 176,000 enrollments when the keepers had confirmed 44,000, and then fell to 1,200 per second.

I first expected that upload grants alone would end the collapse. They did not: with their first version, at 50 Mbit/s, 150 ms and 1% loss, 2,092 reports were confirmed in 121 s, with 9.9 times their bytes, and the round expired.
Other tests shared the cores in that run. The rules below are the tally's side. None changes what a register promises or accepts.

## Rules

| Rule | Replaces | Why |
|---|---|---|
| While reports are queued or in flight, a shard collects 60 times the bytes that its commit sends, up to 32 MiB and a relay's stall timeout. Other groups send at most 1 MiB/s, and a large sum's first one waits as long. | A commit every 20 ms or 64 reports | A commit costs two sums however few reports it adds. |
| A commit that times out is repeated with its reports, for a relay's stall timeout. | Every waiting report was dropped. | The new uploads added to the load that had caused the timeout. A refusal still fails the reports at once, because another node can then do better. |
| A node counts as cut off only after 5 s. | One failed poll | With one node down, one lost poll made a node drop its reports and refuse its queue. I found that by reading, and did not measure it alone. |
| The status tells a relay that its report is pending, which restarts the relay's stall timeout. | The relay left after a third of a grace period. | It uploaded again, and made a second node a proposer of its shard. |
| The proposer of a sum of 16 KiB or more names that version to its peers every 500 ms. A peer waits until the version has arrived, or for 3 s without a notice. It yields to one version per ballot. | Backoffs from the latest phase's duration | A transfer outlasted every backoff, so two proposers preempted each other for ever. |
| A peer gets one value at a time, and a later value replaces one that waits. | Every commit went to every peer. | Timeouts now follow progress, so the slowest replica's queue would have no bound. |
| The deadline stays a quarter of a grace period after the last time at which a node had a queue, or a report had waited for a second. No scan runs meanwhile. | A fixed deadline | The first 85% of a slow burst sufficed for a result, which excluded the rest. |
| The nodes copy each other's residues in their polls, about 70 bytes per enrollment. | A relay enrolled again at its new node. | That is 7 KB in and 9 KB out per relay, on the fullest links, and needs every keeper. |
| Enrollment grants pause while the keepers that are not behind are no majority. A keeper is behind with 256 unanswered parts, one of them for a second. | No back pressure | A fixed bound of 32 MiB is 30 s at 10 Mbit/s, after which relays enroll elsewhere too. |

The queue moves the deadline only if some shard has gained a record within the last grace period. Otherwise a few relays could keep a queue full until the expiry. Colluding relays can still delay a result by about a grace period each.

## What each gains by itself

In the [simulation](links-benchmark.md#the-simulation), 36 relays with reports of 32 KiB need 30 s of the links of three nodes, and the grace period is 30 s. Closing the round takes about as long again on such links.
Each row removes one rule. A cell has two seeds: the included relays if not all, the seconds from the round's end to the result, and the bytes that the nodes received until then, as a multiple of the reports.

| Without | No fault | A node is powered off after 8 s |
|---|---|---|
| Nothing | 111 s, 2.3; 110 s, 2.2 | 120 s, 1.8; 120 s, 1.8 |
| Waiting for queued reports | 128 s, 2.8; 111 s, 2.6 | 140 s, 2.8; 141 s, 2.8 |
| Transfer notices | 104 s, 2.2; **no result**, 7.4 | 118 s, 1.8; 118 s, 1.8 |
| The pending status | **No result**, 7.6; 238 s, 6.9 | 202 s, 4.3; 195 s, 4.2 |
| The moving deadline | **34 relays**, 154 s, 4.7; **26**, 120 s, 2.7 | **33**, 108 s, 2.0; **33**, 104 s, 2.0 |
| Copied residues | 111 s, 2.3; 110 s, 2.3 | 140 s, 2.5; 129 s, 2.0 |
| One value at a time | 125 s, 2.7; 125 s, 2.7 | 122 s, 1.9; 120 s, 1.8 |
| Repeated commits | No change | No change |

Those links lose no packet, so no commit times out there. `TestReportOutlastsTimeoutsOfItsCommit` covers the repetition. The back pressure has no such row, and has not run with 250,000 relays.
With 6,500 relays at 10 Mbit/s, the last enrollment was confirmed after 20 s, of which the parts need 16 s.

Over real TCP, with 6,500 relays at 50 Mbit/s, one run each. The bytes are those of the burst. The [benchmark](links-benchmark.md) has later figures.

| State | Path | Last report, s | Bytes |
|---|---|---|---|
| First version of the grants | 150 ms, 1% loss | 2,092 reports by 121 | 9.9 |
| Groups of 20 times the cost, repeated commits, first version of the notices | The same | 4,800 by 98 | 9.0 |
| Notices that name a version | The same | 51.8 | 2.8 |
| The pending status | No delay or loss | 27.1 | 1.20 |
| Transfers do not count as latency | The same | 25.9 | 1.41 |
| The grants' window at the link's rate | The same | 17.4 | 1.17 |

The two rows before the last differ mostly in how many relays left a healthy node by chance, about 90 and 450. In the last, replication was 5.7% of the bytes, so I doubled the groups to 40 times their cost. At 60 it is 2%, and copying the [audit](group-audit.md)'s shares another 2.5%.

The smallest reports arrive before any request for a grant, and each began a commit of the whole sum. With that first commit delayed, a simulated round on links that need 40 s had its result after 195 to 224 s, not 199 to 281 s (three seeds).

## What failed

- **Notices that depended on the transport's progress, with a timeout of 1 s.** On a full link both have longer gaps, and a shard had no commit for over 20 s. A running attempt is evidence enough, since its calls time out without progress.
  A longer timeout became free once the value's arrival ended the wait.
- **A transfer's duration as the register's latency.** Backoffs are four to eight latencies. After commits of 3 s, preempted proposers waited for 10 to 22 s on idle links.
- **Moving the deadline when a queued report arrives.** Uploads that share a link evenly end together, with gaps of 13 s between the bunches. The simulation excluded 4 of 18 relays.
- **Limiting a group's wait to a ninth of the grace period,** so that no relay would leave. Commits that took longer than that wait filled the links. The pending status removed the reason.

| Option not built | Why |
|---|---|
| A node forwards stray reports to the shard's proposer | It needs a fallback for a dead proposer, which is the present path. Thirty reports also cost more than a commit. |
| A proposer asks the previous one for its ballot | A failover would wait for the dead node's timeout. |
| Send a sum only to a majority | It halves a cost of 3%, and the third node would have to fetch the sum in a failover. |

**Not solved.** A relay that leaves a healthy node costs a second upload and two changes of ballot. The [extra timeout](upload-grants.md#waiting-cheaply) makes that rare, not cheap. A round's closing [has priority](closing-priority.md) on the outgoing link, but not over the next round's reports.
