# Admission: announced delays, and a fair share for each peer

## Announced delays

**Problem.** Relays spread a burst by constants that fitted one link: 320 MB/s, and 80 KB for a connection. A faster tally waited for nothing, and a slower one overflowed
its accept queue, after which single relays backed off for up to 112 s ([scale.md](scale.md)).

| Option | Finding |
|---|---|
| No delay: the server's queue and TCP pace the burst | The queue of uploads does pace bytes. But a relay must first reach it, and the kernel drops what exceeds 4,096 connection attempts. That is run 11 in scale.md. |
| The operator configures a rate | A default would be the same constant. Not built. |
| A time slot for each relay | It removes only the variance of random delays, which the queue absorbs. Not built. |
| **Each node measures its rate when saturated, and announces the time for its relays** | Chosen. |

`Status.Admission` has three times: for enrollments, for reports, and for a handshake with a report. A relay waits a random fraction of one, up to half of the phase, or a quarter of the grace period for a reconnection.

- **Measurement.** While 1,024 requests are in progress, the interval between completions is the node's own, whether CPU, link or disk sets it. A saturated burst replaces 98% of the estimate. One without a backlog lowers it by 14%, so the
  node finds a capacity that has grown. An interval counts as at most 50 ms, so a pause does not pass for work.
- **The time** is that interval times the node's share of the roster among the nodes that answer, less the 1,024 that can wait.
- **Before the first burst**, a node that holds its connections announces no delay. One that suspends them starts from both ends of a handshake, timed in memory before it accepts connections and divided by its threads. That was 0.83 to 0.90 ms here, and
  a suspended enrollment had cost 0.8 ms on separate machines. For 100,000 relays and 8 cores it gives 10.7 s per burst, against limits of 12 s for enrollments and about 10 s for 3.9 GB of reports on those machines' link.
- **Handshakes are not measured.** The first version did, but a slow client holds a handshake slot as an overloaded server does, and needs no key for that.
- **Dials in an outage** are one whole interval apart after the first. With a new random delay each time, they would arrive at twice the mean rate when the node returns. A relay without a request waits twice as long ([scale.md](scale.md)).

Two hazards of a suspended relay were found by reading, and have no measurement. Its request for the time and its report took two resumptions; they now share one. And relays that waited for the keepers counted as a full queue, so
a node deferred the probes that tell it from a dead one; the queue now counts requests in progress, and a probe's timeout includes the announced time of a burst.

**A small model of one node without enough sockets.** 3,000 relays and 3 keepers ran on two cores, and the tally on a third with 944 sockets. It was killed for 8 s in the second report burst. Both rounds were exact and included
every relay. The last report came 3.3 s after the round's end without the outage, and 7.3 s after the tally's return with it, with 1.01 attempts per report. The machine was loaded, and no run had the former constants, which give no delay at this size.
With three tally nodes on that core, each with fewer sockets than relays, one was killed in the burst. The last report came after 5.5 s instead of 4.3, with 1.07 attempts per report and nobody excluded.

**Short bursts are not spread.** At 6,500 relays reports took 0.39 s against v0.1.0's 0.32. I blamed the request for the time, but the machine's CPU time in that phase was equal, 1.28 against 1.30 ms per relay.
From the second round on, though, relays obeyed an announced delay, and so read the time only at their seal. Held connections can queue in the kernel, so such a node now announces 0.5 s less, which is below the 0.6 s after which
a relay probes. In three runs of three rounds, reports went from a median of 0.38 s (0.34 to 0.41) to 0.36 (0.29 to 0.41), and enrollment from 1.04 s to 0.87; the [key schedule](keeper-cpu.md) changed in the same step, and has a share of the latter.
Measured by itself with both roles, the change shows no gain: reports took 0.44 s with and without it, and enrollment 0.96 against 0.99, in nine rounds each.

**Limits.** The estimate is lost at a restart. It ends at the tally's handler, so slow keepers do not lengthen it. A node below 1,024 relays announces nothing, however slow its link.

## A fair share

**Problem.** Limits were per connection, or in order of arrival. Nine relays that trickled their frames held the whole memory budget, and one peer could keep the tally's cores busy.

| Resource | Rule |
|---|---|
| Requests, bytes and handshakes | One token bucket per key, over all of its connections: 50 per second and 200 at once. A request costs 1 to 13 by its size, and a handshake 25. A request over the share waits, for at most 1 s. |
| Memory | A frame first waits in the kernel for up to 96 KiB of it, for a minute. One frame per key then holds the budget, and counts for at most a 32nd of it. While another waits, it must deliver 16 KiB per second. |
| Oversized frames | Above 1 MiB the payload is not read. |
| Handshakes before the key is known | One that fails or exceeds its key's share takes a token of its address or /64: 50 per second. Handshakes from an address in debt wait up to 1 s, in at most an eighth of the slots. |
| `/metrics`, `/healthz` | 500 responses per second in order of arrival, from 10 reports per second. |
| HTTP connections | At the limit, a new one replaces the oldest of the larger group: those that wait for a request, or those that have one. |

A plain limit per address was rejected because many relays can share one, and the key in the ClientHello because anyone could spend another's share. Successful handshakes within their share therefore cost an address nothing.

The real tally ran on two cores and the client on a third, for 8 s per row, once, on a loaded machine. The tests in `peerserver/share_test.go`, `daemon/httplimit_test.go` and `status/throttle_test.go` check the rules on a simulated clock.

| Client | Tally's CPU before, s | After, s | `/healthz` before | After |
|---|---|---|---|---|
| None | 0.06 | 0.05 | 2 ms | 2 ms |
| 4 connections with frames of 4 GiB | 8.5 | 0.13 | 62 ms | 4 ms |
| 4 connections with requests in a loop | 1.9 | 0.26 | 1 ms | 1 ms |
| 16 loops that reconnect | 9.2 | 1.05 | 14 ms | 1 ms |
| 400 clients that poll `/metrics` | 14.7 | 1.0 | 36 ms | 0.8 s |
| 600 connections with an incomplete header, reopened when closed | 0.15 | 1.0 | No answer in 6 s | 25 ms |

**A wrong guess.** With the rate limit alone, polling still cost 2.1 to 3.3 s: 0.7 ms per response, where the unlimited server had needed 0.15. Each response woke an idle process. Releasing them together every 25 ms gave 0.9 to 1.0 s.

**Not solved.** Two processes with one key share its bucket. A peer with many addresses can still fill the handshake slots, and a frame in very small TLS records costs more CPU than its tokens.

## Parts that grew with the square of the keepers

Each keeper's part carried the signed digests of all keepers' encapsulations, 34 bytes each. A relay now signs their Merkle root, and a part has the path to its leaf: 204 instead of 816 bytes at 24 keepers, and at most 136 instead of 204 at 6.
Having the tally check the digests alone would let it replace an honest keeper's encapsulation.

| Keepers, with 650 relays | 3 | 6 | 12 | 24 |
|---|---|---|---|---|
| Tally's upload per round in v0.1.0, MB | 9 | 17 | 50 | 133 |
| With Merkle paths and protocol 2's other changes, MB, one run each | 9 | 17 | 38 | 112 |
| Saved by the paths, MB (derived) | 0 | 0.3 | 1.9 | 9.5 |
| Releases, sent to every keeper, MB (derived) | 0.7 | 2.9 | 12 | 47 |

The parts were the smaller of the two quadratic terms. The other belongs to [finalize](finalize.md).

## Times from the required rate

**Problem.** What no grant precedes [collapsed a link at the planned rate](bugs/planned-rate-carries-no-report.md). The spread for it came from a measurement, which does not exist in the first burst or after a restart.

| Option | Finding |
|---|---|
| Store the measured rate | The first burst has none, and a burst of enrollments on a link that was faster then misleads. The case that showed the bug has both. Not built. |
| The operator states the link's rate | Its default would be the rule below. Not built. |
| Scale every timeout with the grace period | A network of ten relays would wait minutes for a failover, and gain nothing. Not built. |
| Relays back off after each timeout | The first wave of handshakes alone took a minute of the link. Not built. |
| **Assume the rate that the round needs** | Chosen. It follows from the descriptor and the roster, as in `plan`, without that command's allowances for polls and the closing. Every link that the manual accepts is at least as fast. |

A node gives each of its relays beyond 16 the time of a fixed number of bytes at that rate. The times are thus a fraction of the schedule that depends on the size of a report, and hardly on the roster. A link that proves slower still lengthens them, now for any roster.
They are bounded so that the longest sequence of waits leaves a fifth of the grace period: the spread, the hold of a request for a grant, and a probe.

The announced `BurstDelay` is also at least the node's measured CPU time for a handshake from each relay, which is about that of an enrollment. See [the saturated tally](bugs/saturated-tally-gets-handshakes.md).
