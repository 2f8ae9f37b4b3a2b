# What idle relays cost the tally

**Problem.** Between the bursts, a relay cost the tally 170 to 430 ms of CPU time a day, 200 times its round. The design-stage profile counted 400 sequence numbers and up to 266 heartbeats per relay and day,
at about 400 us each, where an exchange in a burst takes 50 to 75. Half of the time was in the scheduler. The sequence file cost 34,600 fsyncs a day.

## Decisions

| Change | Why it is as strong |
|---|---|
| A sequence number replaces the heartbeat | Only while the heartbeat would repeat the relay's status, and the node would hold the next request. An isolated node thus still sends its relays away. A relay that falls silent gets its heartbeat within the same poll interval as before. |
| The answer to a sequence number has the time | The relay's readings came from the heartbeats. These are prompt, so they bound the time from both sides. |
| About 1,024 of a node's relays share a slot | The times follow from the key and the descriptor alone. They no longer drift by a round trip per number. |
| The table is saved six times per interval, not every 5 s | A crash still loses at most a relay's latest number. |
| Nodes share the table as varints | The content is the same. |
| A shortfall is computed only for a round that can have one, and without the counts by role | With a roster of 250,000, the former check took 8% of a node's CPU time in a profile. The gain was not measured. |
| A collector with long rounds checks its files once per second, not four times | A change is loaded within 1.25 s. |

## Measurements

`swarm --idle 6 --relays 1083 --latency 200ms --bits 64 --counters 100` divides the default intervals by 6, so the node gets the requests per second of 6,500 relays. `--max-held 1` suspends the connections.
Each cell is one run, on 3 cores of a loaded machine, beside two or three other runs. The first two rows began one interval earlier, and so include the last heartbeats before the first numbers. A profiler ran for 10 s of the second.

| Tally CPU per relay and day, ms | Held | Suspended | Statuses per sequence number |
|---|---|---|---|
| Before | 462 | 801 | 0.68 and 0.51 |
| No heartbeats, slots of 256, fewer saves | 173 | 309 | 0.14 and 0.36 |
| Slots of 1,024, and the last two changes | 104; without latency 109 | 180 | 0.02 and 0.13 |
| That less a node with 100 relays (derived) | 34 | 110 | |
| Goal | 30 | 70 | |

A node with 100 relays and the default intervals took 0.61% of a core before the last change and 0.30% after it; one of three nodes 1.48 and 0.98%. With the divided intervals it takes 0.53%.
So at the default intervals, 6,500 held relays cost about 74 ms each, and 25,000 suspended ones 120 (derived). **Both goals are missed.**

**Roofline.** 400 exchanges at a burst's 50 to 75 us are 20 to 30 ms, and at a resumption's 187 us 75 ms, before the node's own polls. The goals thus need fewer exchanges, or a node that costs nothing.

**A wrong guess.** I expected the relays' requests to be nearly all of the cost. After the first changes, the node's own timers were about half of it.

| Not built | Why |
|---|---|
| A request that names the previous number and a time, so that one shows a revert | Half as many requests would fence as strongly. But they also show a dead node and a dead relay, which would take twice as long, and a suspended relay must poll every 5 minutes anyway. |
| One slot for all relays | The kernel drops the dials beyond 4,096, and on a slow link the wait would make relays leave their node. |
| A node that sleeps between its reads in a slot | The runtime's own poller still wakes for each packet. With slots of 1,024, latency no longer raised the cost. |
| Fewer polls of the siblings' approvals and network files | They are most of a replicated node's idle time, and grow with the square of the nodes. But `approve` and `node add` wait for them. |

## Aligned timers

A profile of a tally without requests showed 3 ms per second, of which 1.8 were in the scheduler and the monitor thread. Its step loop, the polls of 16 siblings' slots and the check of its files each woke it at their own times.
They now share the whole second. A keeper's two checks of its round keys share every 200 ms. These are the same runs of `swarm --idle 6`, three of each at once, each on 3 cores of an otherwise idle machine. The second row also has later changes to other code.

| Tally CPU per relay and day, ms | Held | Suspended |
|---|---|---|
| Before | 117, 122, 113 | |
| Aligned | 93, 92, 94 | 125, 130, 132 |

**Both goals are still missed.** The runtime's collection every two minutes adds about 5 ms per relay at 6,500.
Three runs of `--idle 1` with 6,500 relays shared their 3 cores with another network, during a stall of the machine. They gave 201, 203 and, suspended, 392 ms, with three statuses per relay. Slow answers make relays probe, which probably explains those.
A later run of the final code, alone on those Xeon cores, gave 48 ms with held connections, and no status beside the sequence numbers.
