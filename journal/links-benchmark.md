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
| The relays' process paused for seconds, against a `max_source_gap` of 2 s | Thousands of relays repeated their `TimeRequest` and never reported, which I took for an overload of the tally. The relays now record such a pause as one of their process, as SIGCONT does. For a while the gap was a round, which also spared them the readings that repeat a slow one. |

Since descriptors need grants, the third is harmless: with `-start-at-once -slow-relays 100` at 10 Mbit/s, 150 ms and 1% loss, no node lost another, and the last healthy report came after 91.7 s.
A later descriptor, the probe before the next start and the relays' sequence numbers still fall into the longer bursts, which a daily round spares them.

## Results

These are the seconds to the last report in all valid runs, in the order of the code's versions, with the bytes in parentheses. Every relay was included, and every total exact.
The last column of runs is the whole matrix on commit 166c016e, as in [the manual](../docs/performance.md#slow-links), and the large network on 33de3879. v0.3.0 has no valid run. Two early runs whose cores also ran tests are left out; one of them took 40 s at 50 Mbit/s. Later ones with that flaw have an asterisk.

| Mbit/s | Path | Fault | Before the [extra timeout](upload-grants.md#waiting-cheaply) | With it | With a window of 1.25 times the rate | Final | Target |
|---|---|---|---|---|---|---|---|
| 1,000 | Local | None | | 1.7 (1.15) | | 1.3 (1.138) | 5.8 |
| 1,000 | Local | Destroyed node | 4.0 | 3.0 | | 3.2 | 6.3 |
| 1,000 | 150 ms, 1% | None | | 4.5 (1.195), 5.0 (1.17) | | 5.3 (1.179) | 5.8 |
| 1,000 | 150 ms, 1% | Destroyed node | 11.0 | 11.6, 9.4, 8.4, 9.1, 11.2* | 15.9* | 8.2 | 6.3 |
| 50 | Local | None | 17.4 (1.22) | 16.5 (1.19) | | 16.4 (just over 1.200) | 22.0 |
| 50 | Local | Destroyed node | | 27.1 | | 25.8 | 30.5 |
| 50 | 150 ms, 1% | None | 25.1 (1.40) | 22.5 (1.22), 19.0 (1.19) | 21.4* (1.236) | 17.7 (1.196) | 22.0 |
| 50 | 150 ms, 1% | Destroyed node | 36.6 | 38.2, 27.8 | | 28.3 | 30.5 |
| 50 | 150 ms, 1% | None, with one node | | 45.8 (1.12) | | | 55.9 |
| 10 | Local | None | 89.4 (1.25), 215, 105.1 (1.32) | 84.2 (1.25), 85.4 (1.25), 83.6 (1.24), 82.9* (1.260), 83.4* (1.235) | | 83.1 (1.250) | 89.8 |
| 10 | Local | Destroyed node | 136.6 | 129.0 | | 121.9 | 132.3 |
| 10 | 150 ms, 1% | None | 94.3 (1.30) | 89.1 (1.28), 93.3 (1.25), 91.5 (1.25), 91.7* (1.247) | 85.7* (1.240) | 86.2 (1.248) | 89.8 |
| 10 | 150 ms, 1% | Destroyed node | | 129.6 | | 125.5 | 132.3 |
| 100 | 150 ms; 16,000 relays | None | | 93.8 (1.15), 78.5 (1.11) | | 78.2* (1.117) | 82.6 |
| 100 | The same, 27% missing | A node of each collector | | 105.1, 90.4 | | 97.9* | 90.0 |

The runs in the column of the larger window also had the [later extra timeout](experiments/later-extra-timeout.patch), which the final code lacks.
In the final run at 1,000 Mbit/s on the lossy path without a fault, the last enrollment was confirmed after 41 s, where its neighbour took 9 s. The relay was included, and I did not examine it.

The larger backlog separates the first two runs of the last rows. In the first with missing relays the collectors added top-up noise, so its totals could not be checked; the benchmark's `noise_fraction` now prevents that.

### What is missed

**A destroyed node at 1 Gbit/s on a lossy path: 8.2 s against 6.3.** Round trips bound it, not the links, which need 1 s. From a trace of every call:

| Step | Roofline, s |
|---|---|
| The window grows until the node has a quarter of its reports, and is destroyed | 2.0 |
| Its relays probe it after 0.6 s, and wait 1 s and four round trips | 2.2 |
| A handshake, a probe and a grant; 1 s more for the 2% that lose a SYN or its answer | 0.6 |
| The slowest of 1,400 uploads | 1.5 |
| The last commit | 0.7 |
| Sum | **7.0 to 8.0** |

Only standby connections or a shorter timeout would reach the target. The first would double the nodes' sockets, and the second makes relays leave healthy nodes.
In the run of 11.2 s, the rate paused for 0.6 s while it grew. The node took that for a slow link and announced an extra timeout of 2.4 s, so its last relays left it 6 s after its failure.
I tried to [begin the extra timeout a sample later](experiments/later-extra-timeout.patch). Both of its runs shared their cores, and the one at 50 Mbit/s began with over two probes per relay. It cannot meet the target, so I left it out without a clean measurement.

**The bytes at 10 Mbit/s: 1.25 against 1.2.** The measurement there spans 160 s, and much of the overhead grows with time. Without the idle minute between the two bursts the ratio is 1.205; with a `max_source_gap` of one round it was 1.192.
At 50 Mbit/s it is 1.15 to 1.16 without the idle time, and within 0.005 of the target with it. The roofline is 1.05 for the headers, and 1.07 with the replicated sums. A count of one node's packets by source and size, in the run of 1.235, gave:

| Share of the uploads | Source |
|---|---|
| 5% | Headers of IP, TCP and TLS |
| 4% | Relays' empty packets: keepalives, and acknowledgments of descriptors and answers |
| 6% | Relays' small packets: probes, polls, requests for grants, sequence numbers, and the ends of uploads |
| 6% | The other nodes: replicated sums, the audit's shares and polls |
| 1% | Keepers |

The target needs 5% less, and no single cut gives over 2.5%. None was built:

| Cut | Gain | Why not |
|---|---|---|
| Copy the audit's shares after the burst | 2.5% | It only moves them out of the measurement, and a node that fails in the burst would take the audit with it. |
| Groups of 120 times their cost | 1% | It doubles what a crash repeats. |
| Keepalives once a minute, as with the shipped schedule | 1.5% | It would change the benchmark alone. |

**The time at 10 Mbit/s on a lossy path** is now met. The links had run at 97%, and [a larger window](upload-grants.md#the-window) gained 6 s.

**With 900 relays at 5 Mbit/s,** 150 ms, 1% loss and a destroyed node, the last report took 53 to 54 s where the links need 28 s. I had suspected the groups' short wait.
The cause was one shard per node, so that one link took all relays of the destroyed node. With [two](rolling-restarts.md#restarts-in-a-burst-on-slow-links) it takes 39 to 41 s.

**The large network with destroyed nodes: 97.9 s against 90.0,** or 1.36 times what the links need. The run before it had 1.256. The roofline is 80 s for the bytes that a node receives, and then one commit of a sum, which takes up to 14 s on a full link.
That leaves no room for the failover. The run shared its cores and has no trace, so I cannot tell whether it is noise or a regression: the larger window leaves a commit a smaller share of the link. Without a fault, the time is unchanged.
Nothing was tried for this row. A commit over several connections is the likeliest gain.

**The closing of the large network** took about twice its roofline, and was not traced again. [Its entry](finalize.md#a-large-vector-between-replicated-collectors) has the steps and the options, none of which was built.

## The simulation

A schedule can give any host a rate. Every 20 ms, the messages of more than one packet get even shares of their sender's and receiver's links, which restarts their timeouts and feeds the same two progress functions as the real transport.
It has no loss and no slow start, so it shows wasted transfers and wrong deadlines, and not TCP's collapse. A run takes seconds and repeats exactly. It found two of the [failed rules](tally-intake.md#what-failed).
Only the tests in `overload_test.go` and `amplification_test.go` set rates, since the random profiles' liveness rule assumes that a relay can report within 4.5 s.
