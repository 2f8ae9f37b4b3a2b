# How a relay chooses a node of the tally

Since changed: a probe [waits for the upload](bugs/slow-links-collapse-tally.md) that it follows, and the retry limit [outlasts the last round](bugs/first-round-after-long-outage.md).

## Problem

A node that dies silently closes no connection, and a request to it times out after 30 s or more. That may add at most 3 s to a report's confirmation. But a tally in the report burst is slow too,
and relays that then repeat their reports double its load.

## Options

Both were built. The figures are from `TestReportFailsOver`, in seconds after the round's end, with the number of uploads.

| Case | Turn to the next node after 1.75 s | Probe after 0.75 s, and turn if the probe is unanswered for 1 s (chosen) |
|---|---|---|
| The node falls silent before the report | 1.85, 2 | 1.85, 2 |
| Every node takes 3 s to store a report | 3.1, 2 | 3.1, 1 |
| Every node takes 2.5 s for any request | Not within 9 s | 8.25, 1 |
| The node answers probes and never stores | 1.85, 2 | 3.45, 2 |

The probe is a status request, so it also says whether the next node needs the enrollment or already has the report. Nothing else is sent to a node until it has answered one.
The last row is a third of the grace period, at least 3 s; a node that cannot reach its siblings refuses long before.

A refusal with a delay means busy, and the relay stays. It returns to its preferred node only at a heartbeat, four per round, if that node answers in time and no request is waiting. The heartbeat also
ends a long poll at a silent node. A tally of one node gets neither probes nor heartbeats.

With real processes (600 relays and 3 tally nodes on 3 cores of a shared machine, one run), pausing a node in the burst raised the 99th percentile from 0.18 to 2.40 s. Its relays dialed once each.

## Dials in an outage

v0.1.0 retried after 50 ms and doubled, and dialed 5 or 6 times in an outage of 2 s. The interval now starts at 0.6 to 1.2 s: 2.8 dials in the same outage with 600 relays, and the last report 1.2 s
after the tally's return. The price is that a single broken connection is replaced a second later. A report that was in flight when the tally died is sent again; none is sent to a tally that has it or would refuse it.

## Fewer probes, and the order of the search

Status requests were 78% of the relays' requests to three nodes, and each node used as much CPU as a single one: 0.85 to 1.2 ms per relay with 2,000 relays. The heartbeat now follows half a round without an answer of any
kind, so a healthy relay in short rounds sends almost none. With 6,500 relays each of three nodes took 0.45 ms, and a single node 0.88 (one run each). The price is that a silent node can hide a descriptor for half a round, not a quarter.

In one run at that size, a paused node raised the 99th percentile from 0.37 to 3.25 s. That is close to the limit, so the first probe now follows after 0.6 s; the tables above have 0.75. That was not measured again.

The simulation then excluded a relay that left a node after a slow answer. Its next address was a replaced one from the network file, and it waited 10 s there, because the delay grew with the other node's round trip.
The search now tries all members first, and its delay grows only with the number of unanswered probes.

## A node of every collector

On separate machines the 99th percentile of confirmation grew by 4.7 to 7.3 s when one node of each collector failed in the reports. The keepers were suspected, but their processors were 80% idle.
The relays' dials showed that they left the silent node after 2.3 s, as designed. All 2,200 then went to the same node, whose 2 cores needed 3 s for a handshake, two enrollments and a report from each.

| Change | Why |
|---|---|
| Shards: two per node at the target size | The two survivors share the failed node's relays. Choosing per relay instead would give a shard two proposers. |
| Deferral: a counting round repeats its enrollment only after half a grace period | The node needs it a round later, and it doubled the enrollments ahead of the reports. |
| Queue: the announced time counts from the request, not from its probe | It was added to the 0.6 s that the relay had already waited. |
| Minimum: the probe timeout has the shortest round trip, not the latest | A probe in an earlier burst took 0.3 s, and added 1.3 s to the timeout. |

The variants ran side by side, each with 6,500 relays on 4 machines of 8 cores and 21 collector machines of 2 cores, whose speeds differ. One node of each collector was paused 0.5 s after a round's end. A cell is the 99th percentile in seconds.

| Variant | No fault | A fault in every second round | In every round |
|---|---|---|---|
| None | 1.07 to 1.26 | 5.81, 6.34, 6.08 | |
| Minimum | 1.45 to 1.61 | 6.13, 6.69, 6.79 | |
| Minimum, queue, deferral | 1.29 to 1.45 | 5.04, 5.87, 4.80 | |
| Shards, deferral | 1.53 | | 4.65, 4.12, 3.65, 3.96, 3.54 |
| Shards, deferral, queue | 1.57 | | 3.51, 3.73, 4.45, 3.43, 3.74 |
| All four (chosen) | 1.37 to 1.60 | 4.12, 4.15, 4.03 | 3.39, 3.53, 3.47, 3.52, 3.52 |

The growth is now 1.9 to 2.8 s. The minimum gains nothing unless a burst has just inflated the round trip, as before the 4.65 and the 4.45. Faults in every round cost less, because many relays still have a connection to their second node.
A tally node's CPU time and upload did not change measurably with six shards. The simulation's rosters are too small for them, so it ran 1,200 schedules with six shards forced: no wrong total or lost round, and one restart that
exceeded its limit of 400 calls per second while it rejoined the registers of six rounds.

After an error rather than silence, a relay waits a random part of the announced reconnection time. Halving that for the two survivors ended the dials about 1 s sooner, but not the reports: with one node of each collector killed,
the 99th percentile was 2.08, 2.55, 2.77 and 2.79 s, against 2.50, 3.15, 2.75 and 2.49. It was not adopted.
