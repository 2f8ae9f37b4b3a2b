# How a relay chooses a node of the tally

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
