# More relays than the tally has sockets

**Problem.** Every relay held a status request open on its own socket. The machines at hand allow 20,000 open files per process, so
100,000 relays could not connect. At 25,000 they took turns, handshakes used 55% of the tally's CPU time, and 3% of healthy relays
missed the deadline ([scale.md](scale.md)). Even with enough sockets, all reports would arrive without pacing.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Poll on a new connection, with a full handshake | 820 to 1,060 us for both ends | Two requests per relay alone would take the tally's 8 cores 25 s (derived, at 1 ms per handshake), before any poll. |
| The same with TLS session tickets | 650 to 880 us | `crypto/tls` resumes only with a new key exchange, so a ticket saves just the two signatures. It would need no memory. |
| **Keep the TLS state, and replace only the socket** | 77 to 79 us, and 9.4 KB per relay | Chosen. |
| An own record layer, keyed from the TLS exporter | About 100 bytes per relay (derived) | Not built: it replaces reviewed cryptography, and the memory target is met without it. |
| QUIC | 46 KB per relay | It needs one socket, but [misses the memory target](transport-libraries.md). |

The costs are from `BenchmarkReconnection`, three runs on one core of a loaded machine. With `BenchmarkReportBurst` (8 threads), a report cost the server
146 us on a held connection and 324 us on a suspended one, and 100,000 suspended connections peaked at 1,345 MiB. Small networks therefore keep their sockets.

The suspension is in the transport, and the state machines do not know of it: to them it is a network that delays some answers, which the
simulation covers already. A `poll_after` field in the status answer would have changed relay, tally and simulation.

The server makes the offer, because only it knows whether a status request is being held. The offer carries the number of requests read, which settles
the race with a request in flight without a further message. The decision counts suspended connections too, so that a large network has all of them suspended, and
all of its sockets are free for the queue of uploads.

A token is not a credential. Whoever presents it first gets a socket on which every byte must still pass TLS, so an observer on the path can end
that connection, as it could with a reset, and nothing else.

## Do shards and connections on demand suffice?

Suspension is the least conventional part of the transport, so it was measured again once the tally had shards. Both alternatives were built in `tests/transports`, whose method is in
[transport-libraries.md](transport-libraries.md). They open a TLS connection for each request and keep nothing.

| | CPU for a report of 39 KB, server / relay, us | Server's memory per idle relay, KB |
|---|---|---|
| Held | 76 / 83 | 10.1 |
| Suspended | 187 / 232 | 10.4 |
| On demand | 842 / 955 | 0.2 |
| On demand with session tickets | 753 / 868 | 0.2 |

The rest is derived, for nodes of 8 cores and 20,000 open files. An earlier run took 6,700 suspended enrollments per second with 5.4 busy cores, or 0.8 ms each with the tunnel and the handler ([scale.md](scale.md)).
A ticket adds 0.57 ms to that, before the packets of its handshake.

| Target | Suspended | On demand with tickets |
|---|---|---|
| 100,000 relays on one node in 25 s | 2 requests x 0.8 ms: 20 s | 2 x 1.37 ms: 34 s |
| Their polls, one per 22 s | 0.8 cores | 3.4 cores |
| Recovery in 30 s after an outage | One handshake and one report each: 18 s | The same |
| 250,000 relays on 12 nodes in 2 GiB each | 20,833 per node exceed the 17,839 sockets; 207 MiB of TLS state | Fits |
| A relay's 5 ms per round, with the default schedule's 288 polls | Held below 12,000 per node; above, at most 67 ms | About 250 ms |

`BenchmarkReportBurst -relays 100000` ran the server alone at that size, once, on three cores with 20,000 open files: 862 us per handshake, 220 us per report of 82 KB, 9.8 KB per connection, and a peak of 1,708 MiB with the default `GOGC`.

Connections on demand would meet the rows with 12 nodes and the recovery, and miss that with one node. Suspension stays. A network that runs one node per 12,000 relays never uses it.

## Pacing

A resumed relay sends only when the server lets it, and the server lets 1,024 do so at once. That follows the link's real rate within a burst, and the
[announced delays](admission.md) follow it from one burst to the next. A relay reads the time just before it seals, and keeps its socket and its slot from that request to its report. When the requests in progress would use up the sockets, a relay is told to return after about the queue's waiting time. Letting the kernel drop its SYN would need no code,
but a connection whose final ACK is dropped waits for exponential backoff.

## What each step gained

The method and the runs are in [scale.md](scale.md). A probe with plain TCP first showed that the tally's tunnelled link carries about 20,000 empty
connections per second, 12,000 with an enrollment and 4,500 with a report. Packets, not bytes, limit everything but reports.

| Step | Evidence |
|---|---|
| Suspend after each request once seven eighths of the sockets are taken | With 25,000 relays on one machine, connections that had been answered and had yet to send their next request filled the table, and new ones were refused after their handshake. That run then ran out of process IDs and gave no figures. |
| No poll in a burst | In run 11, polls came at 4,400 per s, 40% of what the link carried when saturated. In run 12 they fell to zero before each burst. |
| Enrollments spread over 11 s instead of 7 | Run 11 dropped up to 43,000 SYN segments per second, and its last enrollment took 25 s. |
| Delayed first acknowledgments at both ends | 15.8 to 13.5 segments per resumed report on loopback. I had expected 4 fewer. |
| Spread reconnections | In run 12 some relays needed over 85 s for their first handshake, which made the run fail. A first start is still not spread, since a relay then knows no descriptor. |

A last poll is left out above 2,500 polls per second, and a poll is skipped if a burst comes first.

The second and third step were made together, so their gains on the turnaround are not separate.

## What the checks found

| Finding | Change |
|---|---|
| A keeper was wiped shortly before a round's start, and a suspended relay learned of the revision too late (promise check, seed 8010). I had documented that loss instead of avoiding it. | A last poll after the latest possible revision, where the rate allows it. It first covered only described rounds, and so missed a late first descriptor. |
| With a limit of 64 open files the tally ran out of descriptors and exited. The reserve also had to cover 512 HTTP connections, at any limit. | Separate shares for the tally's own files and for HTTP. |
| The review: resumptions ignored the limit on sockets, an offer's timeout could cut off a response, and a failed connection kept its upload slot. | Fixed, with a stress test. |

## Polls for the commitment

**Problem.** A suspended relay saw the commitment only at its next poll. With the default schedule the consent took 139 s for 10 real relays, and 327 s for 25,000 of a load generator (design stage).

**Roofline.** A quorum is 63% of the relays, and each needs one resumption for the commitment and one for its consent. A node of 8 cores announces 1.8 s for a socket from each of 16,700 relays, so the quorum takes 1.2 s after the draft (derived).

| Option | Finding |
|---|---|
| One poll just after the scheduled deadline | At the design stage, 8.9 to 1.7 s for 25,000 relays and a poll interval of 10 s. A relay that arrives before the draft waits a whole interval, and so do all if the deadline has moved. |
| Poll at the node's capacity from the scheduled deadline on | It needs no knowledge of the deadline. But it adds 9,000 connections per second for up to 20 hours, also while a full link is what has moved the deadline. Not built. |
| The same, at intervals of a quarter of the time since | The middle column below. A deadline that has moved by 30 minutes costs a whole poll interval again. |
| Each node computes the deadline | Only the active coordinator knows of an extension for too few reports, or of the wait for a draft set. Not built. |
| **The coordinator announces when it expects a draft, and the back-off starts there** | Chosen. The time travels in the answers to the nodes' polls of each other. A relay polls at the earliest time that its node knew, so it learns of each move. |

`TestSuspendedRelaysConsentPromptlyAfterAnyDeadline` simulates the polls, with an interval of 30 s. Cells are the seconds from the final deadline to the result, for one seed.

| Case | The deadline moves by | Before | Back-off from the scheduled deadline | Chosen |
|---|---|---|---|---|
| One node | 0 | 15.6 | 0.3 | 0.3 |
| Five nodes | 0 | 15.4 | 0.4 | 0.4 |
| The coordinator is lost | 3 | 12.3 | 1.0 | 0.5 |
| The only node restarts | 20 | 5.5 | 3.8 | 0.3 |
| Too few reports | 72 | 4.0 | 4.5 | 0.4 |

On real processes, `swarm` with 6,500 relays, `--max-held 1`, 100 counters and 64 bits had its schedule replaced: the shipped grace period of 30 minutes and poll interval of 5, with rounds of 12 minutes 47 s.
The latest burst began 99 s before the deadline. The result had every relay, and was verified 1.63 s after the deadline, in one run on 3 cores. [The patch](experiments/swarm-shipped-grace.patch) reads `SWARM_GRACE=30m`.

Two cases stay slower. A draft that waits for keeper 0 is seen up to a quarter of that wait later. And if the last of all listed relays reports before a moved deadline, the result can take a poll interval, though never beyond that deadline.

Consents now travel as bitmaps: 31 KB instead of 254 per request at 250,000 relays. That let the coordinator poll four times as often. A node announces news to 256 relays per 2 ms instead of 10, which at the design stage halved the consent of 6,500 held relays, from 0.21 to 0.10 s.
