# HTTP/2 and QUIC against the hand-written transport

**Problem.** The transport is about 3,100 hand-written lines, and no library had been measured against it. A library should replace it wherever it meets the targets:
0.6 ms of the tally's CPU per relay and round, 256 MiB at 6,500 relays, 2 GiB per node at 100,000 or 250,000, 5 ms of a relay's CPU, and a finalize of 1.5 s at 1% loss.

**Method.** `tests/transports` was added and removed in consecutive commits (`git log -- tests/transports`). It runs golang.org/x/net/http2 0.64.0, quic-go 0.66.0 and the product's frames
with the product's TLS configuration, the server in a process of its own. Only the product decodes messages and limits its peers, so the libraries' figures are lower bounds.
Three cores of a shared AMD EPYC machine with a load average of 30 to 60, Go 1.26.8, one run per row unless a range is given. CPU includes the kernel. Pairs are server / client.

## Towards relays

2,000 connections, each with an unanswered status request, send two reports of 39 KB, the mean with 53% guards and 24% exits. Memory is live heap and stacks afterwards.

| | CPU per connection, us | CPU per report, us | Memory per idle connection, KB | At 6,500 / 100,000 relays, MiB (derived) |
|---|---|---|---|---|
| **Frames, held** | 782 / 1,215 | 76 / 83 | 10.1 / 19.5 | 63 / 967 |
| **Frames, suspended** | 863 / 1,307 | 187 / 232 | 10.4 / 15.5 | 64 / 991 |
| HTTP/2 | 969 / 1,187 | 254 / 186 | 103.2 / 52.5 | 639 / 9,838 |
| QUIC | 1,368 / 1,936 | 414 / 449 | 46.2 / 65.6 | 286 / 4,401 |

A relay could afford either library: at most 0.4 ms more per report, and 46 KB. The tally cannot. Both miss its memory at every size before it holds anything else, and their extra CPU for the report alone is 30% or 56% of its target.
HTTP/2 also needs a socket per relay, of which 20,000 were available. QUIC needs one for all, which would end [suspension](suspended-connections.md), but takes over twice the 2 GiB.

## Between collectors

One connection carries requests of 400 KB, the size of a batch of parts, 8 at a time.

| | CPU per request, us, two runs | For the 8.6 KB of parts per relay at the tally, us (derived) |
|---|---|---|
| Frames | 695 to 721 / 656 to 672 | 14 |
| HTTP/2 | 905 to 1,089 / 738 to 870 | 16 to 19 |
| QUIC | 1,952 to 2,196 / 1,826 to 1,951 | 39 to 42 |

## Under loss

The kernel has no netem, so a program returned the packets of a TUN device in a network namespace: 150 ms round trip, 1% loss each way, MTU 1,500, TCP with BBR. Times are milliseconds.

| | Report of 39 KB, 400 samples: median, 99th percentile, maximum | Request of 400 KB, 20 in sequence: median, maximum |
|---|---|---|
| Frames, held | 370, 686, 867 | 411, 960 |
| Frames, suspended | 705, 1,726, 3,112 | |
| A new connection per request | 736, 1,805, 3,909 | |
| HTTP/2 | 380, 887, 1,479 | 411, 948 |
| QUIC | 315, 585, 825 | 2,432, 3,464 |

I had expected QUIC to win here. It does for a short upload, but one large request takes longer than the whole target for finalize. Its loss-based congestion control against the kernel's BBR would explain that; TCP with CUBIC was not measured.

## Decision

Frames stay, on both paths. QUIC misses a target on each, and HTTP/2 misses towards relays.

**HTTP/2 meets the targets between collectors, and is still not used.** Relays need the frames, their client and their server in any case, and collectors reuse them. What exists only for collectors is about 40 lines: the
handler slots, the budget per connection, and the rule that [a timeout spares a large request](call-timeouts.md). HTTP/2 would replace those by a second client, a second server and a dispatch by ALPN on the same port, with timeouts, limits and error
classes of their own. It would gain that a poll does not wait behind a large request. If relays' connections ever become few per node, as behind proxies, move both paths to HTTP/2 at once.
