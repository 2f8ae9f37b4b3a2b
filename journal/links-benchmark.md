# Measuring rounds on slow links

**Problem.** Every test ran on loopback, and the simulation's messages took no time to transfer. So the suite passed while three nodes at 50 Mbit/s [confirmed no report](tally-intake.md).

## Real TCP

`tests/links` gives each collector's node a network namespace with a TUN device. A process of its own forwards the IP packets, with a rate and a queue of 150 ms in each direction of each node's link, and with delay and loss. Every host uses Reno.

| Choice | Alternative | Why |
|---|---|---|
| An emulator in Go | netem; a forwarder in Python | The test machines' kernel lacks netem. A burst has over 250,000 packets, and the emulator needs about half a core for it. |
| The product's relay and transport, 6,500 in one process | Relays that only replay prepared requests | Those have no probes, failover or backoff, and relays that left a healthy node turned out to be the main cost. |
| Files in memory, and the square of a relay's number in place of its noise | Real noise | The total is known exactly, and the whole run fits 4 cores. It takes 3 GB at 1 Gbit/s, and about 7 GB at 10 Mbit/s. |

The time runs from the first report's request to the last confirmation. The links' time is that of the bare vectors, divided evenly among the nodes that remain.
The bytes are all IP bytes that the busiest node receives during one burst of enrollments and one of reports, with the polls and the descriptor between them, divided by its relays' uploads.

**The schedule is compressed, which misled me five times.** Each of these is now left out, because a daily round does not have it:

| Effect | What it did |
|---|---|
| The third round's enroll window opened 10 s after the first round's end, and its masks took 20 s of all four cores | v0.3.0 seemed to need 29 s at 1 Gbit/s. |
| Thousands of relays computed masks at once in one Go scheduler | Over 500 dials timed out on an idle link. Half of the cores now compute. |
| All relays started in the same second | At 10 Mbit/s their handshakes and first descriptors cut the nodes off from each other for 20 to 40 s. |
| The next round ended inside the burst | At 10 Mbit/s its seals made relays leave their nodes: 98 s and 1.40 times the bytes. |
| The relays' process paused for seconds, against a `max_source_gap` of 2 s | Thousands of relays repeated their `TimeRequest` and never reported, which I took for an overload of the tally. The gap is now a round. |

Since descriptors need grants, the third is harmless: with `-start-at-once -slow-relays 100` at 10 Mbit/s, 150 ms and 1% loss, no node lost another, and the last healthy report came after 91.7 s.
A later descriptor, the probe before the next start and the relays' sequence numbers still fall into the longer bursts, which a daily round spares them.

## Results

[The manual](../docs/performance.md#slow-links) has the latest run of each row. These are the seconds to the last report in all valid runs, in the order of the code's versions, with the bytes in parentheses. Every relay was included, and every total exact.
The rows were not all repeated after the last changes. v0.3.0 has no valid run. Two runs whose cores also ran tests are left out; one of them took 40 s at 50 Mbit/s.

| Mbit/s | Path | Fault | Before the [extra timeout](upload-grants.md#waiting-cheaply) | With it | Target |
|---|---|---|---|---|---|
| 1,000 | Local | None | | 1.7 (1.15) | 5.8 |
| 1,000 | Local | Destroyed node | 4.0 | 3.0 | 6.3 |
| 1,000 | 150 ms, 1% | None | | 4.5 (1.195), 5.0 (1.17) | 5.8 |
| 1,000 | 150 ms, 1% | Destroyed node | 11.0 | 11.6, 9.4, 8.4, 9.1 | 6.3 |
| 50 | Local | None | 17.4 (1.22) | 16.5 (1.19) | 22.0 |
| 50 | Local | Destroyed node | | 27.1 | 30.5 |
| 50 | 150 ms, 1% | None | 25.1 (1.40) | 22.5 (1.22), 19.0 (1.19) | 22.0 |
| 50 | 150 ms, 1% | Destroyed node | 36.6 | 38.2, 27.8 | 30.5 |
| 50 | 150 ms, 1% | None, with one node | | 45.8 (1.12) | 55.9 |
| 10 | Local | None | 89.4 (1.25), 215, 105.1 (1.32) | 84.2 (1.25), 85.4 (1.25), 83.6 (1.24) | 89.8 |
| 10 | Local | Destroyed node | 136.6 | 129.0 | 132.3 |
| 10 | 150 ms, 1% | None | 94.3 (1.30) | 89.1 (1.28), 93.3 (1.25), 91.5 (1.25) | 89.8 |
| 10 | 150 ms, 1% | Destroyed node | | 129.6 | 132.3 |
| 100 | 150 ms; 16,000 relays | None | | 93.8 (1.15), 78.5 (1.11) | 82.6 |
| 100 | The same, 27% missing | A node of each collector | | 105.1, 90.4 | 90.0 |

The larger backlog separates the two runs of the last rows. In the first with missing relays the collectors added top-up noise, so its totals could not be checked; the benchmark's `noise_fraction` now prevents that.

### What is missed

**A destroyed node at 1 Gbit/s on a lossy path.** Round trips bound it, not the links, which need 1 s. The node fails after about 0.6 s, relays notice that within 2.4 s, and a handshake takes 0.5 s, or 1.5 s for the 2% that lose a SYN or its answer.
The slowest of 1,400 uploads then takes 2 to 3 s, and the last commit 1 s. That is 6.5 to 8.5 s. Only standby connections or a shorter timeout would help. The first would double the nodes' sockets, and the second makes relays leave healthy nodes.

**The bytes at 10 Mbit/s.** The measurement there spans 160 s, and much of the overhead grows with time. Without the idle minute between the two bursts the ratio is 1.195 and 1.206.

| Share of the uploads | Source |
|---|---|
| 5% | Headers of IP, TCP and TLS |
| 11% | Small packets of relays: probes, polls, requests for grants, sequence numbers, keepalives and acknowledgments |
| 2% and 2.5% | Replicated sums, and the audit's shares |
| 2% and 1% | Other traffic between the tally's nodes, and from keepers |

**The time at 10 Mbit/s on a lossy path.** The links run at 97% on average and the busiest node has 3% more than the mean, so its last upload arrives after about 88 s. The last commits take 3 s. A slightly larger window was not tried.

**With 900 relays at 5 Mbit/s,** 150 ms, 1% loss, a destroyed node and a grace period of 20 s, the last report takes 53 to 54 s where the links need 28 s. Groups wait only a third of a grace period, which is the likely cause.

## The simulation

A schedule can give any host a rate. Every 20 ms, the messages of more than one packet get even shares of their sender's and receiver's links, which restarts their timeouts and feeds the same two progress functions as the real transport.
It has no loss and no slow start, so it shows wasted transfers and wrong deadlines, and not TCP's collapse. A run takes seconds and repeats exactly. It found two of the [failed rules](tally-intake.md#what-failed).
Only the tests in `overload_test.go` set rates, since the random profiles' liveness rule assumes that a relay can report within 4.5 s.
