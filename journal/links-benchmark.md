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

**The schedule is compressed, which misled me four times.** Each of these is now left out, because a daily round does not have it:

| Effect | What it did |
|---|---|
| The third round's enroll window opened 10 s after the first round's end, and its masks took 20 s of all four cores | v0.3.0 seemed to need 29 s at 1 Gbit/s. |
| Thousands of relays computed masks at once in one Go scheduler | Over 500 dials timed out on an idle link. Half of the cores now compute. |
| All relays started in the same second | At 10 Mbit/s their handshakes and first descriptors cut the nodes off from each other for 20 to 40 s. |
| The next round ended inside the burst | At 10 Mbit/s its seals made relays leave their nodes: 98 s and 1.40 times the bytes. |

The third is a limit of the product too: nothing paces the first dials of thousands of relays on a slow link. A later descriptor and the relays' sequence numbers still fall into the longer bursts, which a daily round spares them.

## Results so far

One run each with 6,500 relays on 4 shared cores, on successive versions of the code. Every relay was included, and every total exact. Bold marks a missed target; that of the bytes is 1.2. v0.3.0 has no valid run yet.

| Mbit/s | Path | Fault | Last report, s | Target, s | Bytes |
|---|---|---|---|---|---|
| 1,000 | Local | Destroyed node | 4.0 | 6.3 | |
| 1,000 | 150 ms, 1% | Destroyed node | **11.0** | 6.3 | |
| 50 | Local | None | 17.4 | 21.7 | **1.22** |
| 50 | 150 ms, 1% | None | **25.1** | 21.7 | **1.40** |
| 50 | 150 ms, 1% | Destroyed node | **36.6** | 30.1 | |
| 10 | Local | None | **89.4** | 88.7 | **1.25** |
| 10 | Local | Destroyed node | **136.6** | 130.5 | |
| 10 | 150 ms, 1% | None | **94.3** | 88.7 | **1.30** |

**Two smaller runs failed, and are not explained.** With 900 relays at 5 Mbit/s, a node received 1.65 times its relays' uploads. With 150 ms, 1% loss, a destroyed node and a grace period of 20 s, the same network had no result.

## The simulation

A schedule can give any host a rate. Every 20 ms, the messages of more than one packet get even shares of their sender's and receiver's links, which restarts their timeouts and feeds the same two progress functions as the real transport.
It has no loss and no slow start, so it shows wasted transfers and wrong deadlines, and not TCP's collapse. A run takes seconds and repeats exactly. It found two of the [failed rules](tally-intake.md#what-failed).
Only the tests in `overload_test.go` set rates, since the random profiles' liveness rule assumes that a relay can report within 4.5 s.
