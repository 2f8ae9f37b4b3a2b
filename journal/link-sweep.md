# Rounds on links below and above the planned rate

**Goal.** A round is published whenever its bytes, at the link's rate, need less time than remains until one grace period before its expiry.

**Method.** `BenchmarkSweep` in `tests/links` runs real collectors and light relays on real TCP, in real time. Each node's link has a multiple of what `plan` states for it, from the first enroll window on, and a queue of 150 ms or four packets.
The enroll window and the grace period are 40 s, a round lasts about 85 s, and `publish_timeout` is 320 s. A row passes with an exact total that includes every relay.
The simulation has virtual time, but no handshakes and no losses, and those were the cause of every failure below.

```sh
go test ./tests/links -run '^$' -bench 'Sweep/300/0.25' -timeout 1h [-sweep-small]
```

*Large* is six keepers and reports of 38 KB, and *small* two keepers and 3 KB. The tally has three nodes. *Restarts* stops each in turn during the reports, and *destroy* removes one for good.

## Results

A cell has the seconds from the scheduled deadline to the result, without a fault, with restarts (R) or with a destroyed node (D). The goal allows 280.
Each figure is one run, on four cores that ran up to 20 rows at once. They are 47 of the benchmark's 150 rows, all with [the rules for slow links](slow-link-rules.md). Only those with an asterisk have [the later bound on those waits](bugs/longer-path-counts-as-full-link.md).

| Relays | Reports | Factor 0.25 | 0.5 | 1 | 2 | 8 |
|---|---|---|---|---|---|---|
| 20 | Large | 72, R 75\*, D 70\* | R 83 | D 38 | 19 | R 3 |
| 100 | Large | 80, R 104\*, D 93 | 37 | R 18 | D 10 | 3 |
| 300 | Large | 115, R 117, D 111 | D 39 | 13 | R 8 | D 2 |
| 1,500 | Large | R 67 |  |  |  |  |
| 6,500 | Large | R 45\* |  |  |  | D 2\* |
| 20 | Small | 95\*, R [**None**](bugs/slow-links-delay-results.md)\*, D 108 | 33 | R 46 | D 7 | 2 |
| 100 | Small | 32, R 135\*, D 58 | D 11 | 6 | R 3 | D 1 |
| 300 | Small | 18, R 88\*, D 32 | R 29 | D 5 | 2 | R 0 |
| 1,500 | Small | 10 |  |  |  |  |
| 6,500 | Small | 7\* |  |  |  |  |

Every result was exact and included every relay. The row without one was published in 5 of 8 runs, after 234 to 312 s, so it misses the goal. Before those rules its network had no result without the restarts either.

The other 48 rows with up to 300 relays, and two with 1,500, ran once each at 4427fee1, up to 16 at once on two to four cores. All were exact, and included every relay. So 97 of the 150 rows have run, and the rest have 1,500 relays or more.

| Relays | Reports | Factor 0.5 | 1 | 2 | 8 |
|---|---|---|---|---|---|
| 20 | Large | 35, D 42 | 17, R 19 | R 9, D 9 | 3, D 3 |
| 100 | Large | R 48, D 38 | 17, D 19 | 11, R 9 | R 4, D 3 |
| 300 | Large | 24, R 45 | R 14, D 13 | 8, D 7 | 4, R 3 |
| 20 | Small | R 81, D 36 | 13, D 13 | 7, R 7 | R 2, D 3 |
| 100 | Small | 11, R 44 | R 6, D 6 | 3, D 4 | 2, R 1 |
| 300 | Small | 6, D 12 | 4, R 4 | R 2, D 2 | 1, D 2 |
| 1,500 | Small |  | R 2 | D 1 |  |

The row that misses the goal is no better after [fewer repeated transfers](bugs/tally-repeats-transfers.md): 5 of 8 runs published, after 196 to 316 s, against 5 of 9 further runs of 5b3800ca.

`TestLossyLinksIncludeEveryRelayDespiteADestroyedNode` needs idle cores. It passed in 7 of 7 runs with up to four at once on four cores, and in none of eight at once. One more run failed beside twelve other networks: its last reports took 109 s instead of 52. Its logs were not kept, so that cause is unknown.

## What failed at first

Large reports passed at a quarter of the rate before any change. Small ones did not:

| Relays | Factor | Mbit/s | Fault | Before | Cause |
|---|---|---|---|---|---|
| 300 | 1 | 0.44 | Restarts | 147 s late, 1,514 uploads | [Loops of repeated uploads](bugs/lossy-link-closes-connections.md) |
| 300 | 0.5 | 0.22 | None | No result | The same, and the probes for a commitment |
| 300 | 0.25 | 0.11 | None | No report | Repeated handshakes |
| 20 | 0.25 | 0.05 | None | No result | Polls between collectors |

## What `plan` omitted

A relay must be back at the tally within a fraction of the grace period, so it dials and asks at least several times per grace period, however slow the link is. That load does not shrink with the reports.
At 0.11 Mbit/s a node's link carries 5.5 KB per relay and grace period, and a handshake alone has over 3 KB. `plan` counted none of it.

It now states at least four times the rate at which a handshake from each relay fits in the time over which they spread their dials. That does not change the figure for large reports, and multiplies that of the 300 small ones by 4.5.
So the small rows above ran on faster links than those that first failed. **At the former rates, 0.11 and 0.22 Mbit/s, no variant published a round:**

| Attempt | At 0.11 Mbit/s | At 0.22 Mbit/s |
|---|---|---|
| Longer timeouts between collectors, and no grants after a failed commit | No report | Every report, and no result. With restarts, no report. |
| Also a timeout of 80 s on every connection and handshake | Some reports were sent, and the collectors' polls still failed | With restarts, the nodes never all joined |
| Instead, reports that stay through a failed commit, a smaller window, and twice the spread of dials | As the first row | The same |

What would remove that bound is a wait that grows with the queue, without a limit by the grace period, and a deadline that follows it. That was not built. It is part of [an open bug](bugs/slow-links-delay-results.md).

## A tally of 16 nodes that returns late

One run had lost its round when all 16 nodes returned a grace period of 8 s before the expiry. The nodes need about 27 s of CPU time in all to join their registers, or 1.7 s each, and then fall idle. On four shared cores that takes 7 s.
Two runs there published with 1.7 and 0.5 s left, on saturated cores. With 9 nodes, or a grace period of 24 s, the result followed the deadline by 1 s, with idle cores. So the cause was the shared machine.

## Earlier sightings

`tally_open_file_limit_64`, `tally_open_file_limit_160` and `breakdowns_slow_links_replicated` of the promise check had failed on overloaded cores. Each passed once more, beside other runs. That neither shows nor rules out a fault.
