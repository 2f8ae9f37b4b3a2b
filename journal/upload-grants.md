# Granting each upload

**Problem.** All relays enroll at once, and all report at once. On a slow link each upload got so little of it that timeouts closed nearly all, and their repetitions kept the link full:
three nodes at 50 Mbit/s confirmed 0 of 6,500 reports in 112 s at the design stage. This entry covers who may send when. The tally's commits and deadline have [their own](tally-intake.md).

## Grants against announced delays

v0.3.0 measured its rate in a saturated burst, and [announced a delay](admission.md) over which relays spread the next one. It announced none in the first burst after a start or below 1,024 relays, and it learned only from completed uploads.
A grant needs no earlier burst. It costs each upload a round trip, and two small messages or more.

| Traffic, over real TCP with Reno | Announced delays (v0.3.0) | Grants |
|---|---|---|
| 40 reports that need 200 s of one node's link; grace period 420 s | 2 after 421 s | 40 after 243 s |
| 60 reports that need 45 s of two nodes' links, with the third down | Aborted with 0 | Published with 60 after 137 s |
| 20 reports of 1.2 MB to three nodes at 5 Mbit/s | Aborted after 334 MB | Published with 20 after 126 s and 162 MB |
| 6,500 relays, three nodes at 50 Mbit/s | 0 reports after 112 s | All after [about 17 s](links-benchmark.md) |
| `full-size.toml` on 32 cores and loopback: the reports of the first round; of the second | 2.21 to 2.43 s; 1.52 to 1.58 s | 2.58 to 2.62 s; 1.64 to 1.86 s |
| The tally's CPU time per relay in those rounds | 1.36 to 1.39 ms | 1.69 to 1.88 ms |
| Bytes that the tally sent per relay | 21.7 KB | 21.9 to 22.5 KB |

The first three rows are one run each, and the last three are three runs of each version in turn. They compare whole versions, so other changes have a share. In the first three, the newer one also keeps running later rounds on the same links.
The fourth row's old figure is from the design stage, with another emulator. The benchmark links the relay's code, and was not ported to v0.3.0, so its other rows have no old figure.

Grants stay, and the measured delays are deleted. A node still announces a time for what no grant can precede: dials, and on a link that has proved slow the small requests that begin a burst.

## The window

Each upload has a *demand*: its size divided by a nominal duration of 1.25 round trips, and one more per 12 KiB. The node grants while the sum of the demands is below the measured rate of arrival. TCP is faster than nominal on an idle link, so the window
grows until the link is full. Each connection then keeps several segments in flight, those between collectors too, and recovers from a loss without a timeout.

| Option | Finding |
|---|---|
| A fixed number of slots | In the package's model, 136 kbit/s needs one, and 1 Gbit/s with 300 ms over 800. |
| Start at the previous burst's rate | The link may have become slower. A window of four times the measured rate, up to 75% of the previous peak, was built, and replaced by twice the rate for as long as it grows. From 512 KiB/s that took 2 s at round trips of 150 ms. |
| **Start at half of the previous peak** | It decays in 3 s like any other estimate, so a slower link costs one large window. The burst at 50 Mbit/s and 150 ms filled the links 0.5 to 1 s sooner, together with the fix of abandoned tickets below. |
| A constant floor of 512 KiB/s, and one more grant after a long wait | It kept three or more uploads on a link of 136 kbit/s whose queue holds four packets. Connections of waiting relays and of keepers timed out, and 37 of 40 reports were confirmed in 421 s. |
| **A floor that only trials raise** | The rate cannot tell slow relays from a slow link. A trial doubles the window, which stays if the rate grows by 30%. The 40 reports took 243 s. |
| A window of 1.0 times the rate | At 10 Mbit/s, 150 ms and 1% loss, an upload is hardly faster than nominal, so every burst of small requests shrank the window for seconds. The links ran at 97%. |
| One round trip per 9 KiB instead of 12 | That filled them: 87.7 s for 91.7. But in the model, relays of 1 Mbit/s then fell just short of a trial, and their last grant came after 13 minutes. |
| **A window of 1.25 times the rate** | The same number of uploads, and the thresholds of the trials stay. |
| Trials that double the load, not the window | An upload outlasts its trial, so failed trials added up to 37 uploads on that link. |

An independent tester found that relays of 8 kbit/s at the head of the queue excluded healthy ones: they filled the initial window, which was larger than any trial. The first trial now doubles such a load, which took the model from over 130 s to at most 18 s.
Failed trials are repeated ever more rarely, unless the rate doubles by itself: after a throttled link had recovered, the model otherwise kept one upload in flight for up to 56 s.
The price of trials is a slow start if most relays are slow. With 4,000 relays of 64 to 1,000 kbit/s on a link that needs 53 s, the model's last grant comes after up to 120 s.

## Descriptors need grants too

With 900 relays at 5 Mbit/s, nodes received 1.65 and 2.9 times their uploads, and with a destroyed node there was no result. I suspected the commits. A trace of every call showed the incoming link half idle, and probes taking 7 s, from the moment of a new descriptor.
It filled the *outgoing* link, because only nodes with over 1,024 relays paced it. Relays then probed the other nodes, each of which answered with another copy.

Every status with a descriptor now needs a grant from a second queue, and without one leaves without the descriptor. One run each:

| Scenario | Before | After |
|---|---|---|
| 900 relays, 5 Mbit/s | Last report after 60.8 s; 2.92 times the bytes | 25.3 s; 1.28 |
| The same with 150 ms, 1% loss and a destroyed node | No result | Every relay, after 60.9 s |
| 6,500 relays that all start at once, 10 Mbit/s, 150 ms, 1% loss | 121.6 s; 1.52; 200,000 probes | 95.5 s; 1.27; 88,000 probes, and no node lost another |

## Waiting cheaply

A probe costs the node about 370 bytes, and a relay sent five to seventeen per round. A relay also left its node 1.6 s after an unanswered probe. On a full link that starts a loop: lost probes, handshakes and second uploads at other nodes, more losses, and two proposers per shard.
One run at 10 Mbit/s collapsed that way: no commit for 110 s, 25,363 requests with a report, and the last report after 215 s.

I first took fast failover for a fixed requirement. It is worthless in a long burst: the relays of a dead node would only queue at the others. So **the node announces an extra timeout** of half the time that its queue still needs, and relays add it to every wait.
It is 0 while the measured rate still grows, and at most four times the queue's age, because early estimates at 1 Gbit/s are ten times too long. It replaced two rules at the relay, which had to guess the same from its own wait. A saturated CPU needs [one more rule](scale.md#a-saturated-cpu).

Each row adds its changes to the row above it with the same link. They are single runs of the [benchmark](links-benchmark.md), without a fault unless stated.

| Change | Link | Last report, s | Bytes |
|---|---|---|---|
| Before | 50 Mbit/s, 150 ms, 1% | 25.1 | 1.40 |
| The extra timeout | | 22.5 | 1.22 |
| Everything below, and groups of 60 times their cost | | 19.0 | 1.19 |
| Before; the extra timeout | The same, with a destroyed node | 36.6; 38.2 | |
| Downloads wait, the initial window, abandoned tickets, and the return to the preferred node | | 27.8 | |
| Before | 10 Mbit/s | 105.1 | 1.32 |
| All of those, and shorter probes | | 84.2 | 1.25 |

The traces of those runs showed these causes:

| Finding | Rule |
|---|---|
| A descriptor's broadcast inside the burst delayed grants and acknowledgments. The window took the lower rate for the link's, which was half idle for 25 s. | No download begins while the tally keeps reports waiting. |
| A ticket whose relay had left counted as a queue for 20 s, in which the initial window decayed. One node began its burst with one upload, and lost 3 s. | Only a relay that still asks counts. |
| A relay that had left a silent node was to return when that answered after all. It decided by a value from before its latest request, and mostly stayed. | It returns to any more preferred node unless an upload is running. The probe before a round's start goes to the preferred node too. |
| The interval between probes grew past the stall timeout, and the report's call had a timeout of one grace period. Either made a relay leave a node that held its report. | The interval is at most half the stall timeout, and with several nodes the call lasts until the expiry. |
| A relay tried the third node 1 s after the second, which one lost SYN exceeds. | It waits four round trips more. |
| A tally's only node stopped granting at 64 MiB of unconfirmed reports, although it holds none in memory. On a disk shared with 6,500 relays, `full-size.toml` then killed its 3% before they had reported, in one of three runs. | Its reports leave the backlog on arrival. The next three runs included everyone. |
| With sums of 390 KB, a commit has the share of one upload and takes 5 to 14 s. The reports that arrived meanwhile filled a backlog of 128 MiB, and the link went idle. | The backlog is 256 MiB, of which 64 MiB may be in flight. |

Two earlier rules stay. A status does not ask for an enrollment that a majority of the keepers have confirmed and the rest are about to, which had repeated 1,180 of 6,500.
The timeout of a register's small request does not close the connection, which had failed the polls too.

| Rejected | Why |
|---|---|
| A grant that names the recent wait for an answer, before which the relay sends no probe ([patch](experiments/announced-answer-time.patch)) | No measurable gain, and nothing for relays without a grant |
| Heartbeats from the node in place of probes | Not built. One per 400 ms to 2,000 relays costs 2 Mbit/s of acknowledgments. |
| A window from the queueing delay of each grant | Not built. A link with a short queue gives no such signal. |
| One commit over several connections | Not built. It would give a large sum four times its share of a full link, and needs reassembly in the transport. |
