# A relay's CPU time per round

## Problem

A relay used 9.4 ms per round, against a target of 6 ms and a roofline of 2.2 ms. **The target is still missed:** the benchmark now
gives 6.0 to 6.3 ms at best. Every figure here is from a machine under other load, so only those of one comparison can be compared.

## Two defects of the method

- The test network gives a relay process one thread, and `kalcount relay` had two. The benchmark thus measured a round with one thread,
  and subtracted the idle time of two. The product's own round cost 14 ms where one thread cost 9. Both now have one thread.
- With an enroll window and a grace period of 2 s in rounds of 4 s, the last round closed just as a further window opened. Ten rounds
  were charged with eleven enrollments: the upload was 91.5 KB per round, not 90.8. The window is now 1 s. Side by side, the old
  window gave 6.17 ms and the new one 5.99.

## Attempts

Variants ran at the same time in one network with 6 keepers: 10 `kalcount relay` processes each, rounds of 6 s, no events. CPU time is
from `/proc/PID/task/*/schedstat`, less six times the most idle second. Equal variants differed by up to 0.3 ms.

| Runtime settings, cumulative | ms per round | Context switches | Page faults |
|---|---|---|---|
| Two threads, `GOGC` 25 (before) | 13.9 | 220 | 98 |
| One thread | 8.8 | 125 | 168 |
| Timer slack of 1 ms | 7.8 | 85 | 167 |
| Timer slack of 4 ms (chosen) | 7.3 | 51 | 167 |
| `GOGC` 50 | 5.9 | 45 | 18 |
| `GOGC` 100 | 5.9 | 46 | 18 |
| The last row with two threads | 8.9 | 75 | 30 |

- With a second thread, each new goroutine and each step of the collector's sweep wakes it. The price of one thread is that a layer
  delays counting by about 3 ms, during which events wait in the socket.
- The runtime's monitor thread sleeps for 20 µs, plus the default slack of 50 µs, for as long as a goroutine runs. It has no setting, but
  the kernel's timer slack applies to it. The relay's own timers may now be 4 ms late.
- The erasing collection runs once per round anyway, and any other is wasted. At `GOGC` 50 the heap reached 2 MB, the goal, in some
  rounds, so the relay uses 75. In rounds of a day the runtime also collects every two minutes and returns memory, so this gain is
  mostly one of short rounds. The other two hold for any duration.

| Change of code | Gain | Verdict |
|---|---|---|
| Keep the layer's goroutine, and with it the stack that the scavenger returned after each layer | 0.25 and 0.30 ms in the second of the enrollment; 12 to 17 page faults become 3 | Kept |
| Add each key stream to the vector without a scratch vector | 66 of 198 KB allocated per layer; time within the noise | Kept |
| Concurrent layers share one collection | Nothing for one relay. With 10 per process, 0.54 and 0.71 ms per relay | Kept |
| Only yield before the collection | With 10 per process, 0.34, 0.35 and 0.72 ms | Replaced by the previous row |
| Grow the layer's stack in one step | Within the noise | Dropped |
| Grow the stacks of callbacks before they recurse | None, although the profile shows 0.2 ms of stack growth | Dropped |
| Apply the relay's runtime settings to a test process with 10 relays | 0.52 and 0.53 ms per relay | A change of the test network |

Two measurements went wrong. `perf record -p` adds to every context switch, and made the profiled relays 30% slower; the profile below
is system-wide. Variants that share an executable with more processes find its code in the cache and appear 0.2 ms faster; each needs a copy.

The shared collection was reverted once, because `tests/erasure` found a seed after a restart. The finding included the layer's scratch
memory, which is cleared before any collection, so the capture had overlapped a running layer: that of the checkpoint which a relay
writes on the tally's first status. That case failed in 35 of 60 runs with none of the changes on this page, and in 0 of 60 with all of
them and without that checkpoint.

## What is left

One 4 s round of the benchmark's workload, by `perf` over 20 relays and 7 rounds. It includes about 1.6 ms of idle time. The limits are
those of `--parts primitives` on one core, with warm caches.

| Cost | ms | Limit, ms |
|---|---|---|
| Six encapsulations: X25519 0.75, ML-KEM 0.38, parsing the keys 0.14, Keccak 0.15, key schedule 0.11 | 1.57 | 1.37 |
| Erasing collection: roots 0.35, heap 0.33, sweeping and overwriting 0.23, start | 0.99 | |
| Scheduler, poller and monitor thread, idle time included | 0.81 | |
| Flips of the sketch, for a roster of 20 | 0.66 | 0.007 for 6,500 relays |
| Seven signatures of the descriptor | 0.56 | 0.41 |
| Four empty ticks (idle time) | 0.50 | |
| Two appends with fsync | 0.46 | |
| Sending: TLS records and socket writes | 0.43 | 0.04 |
| Noise of 2,000 counters | 0.38 | 0.29 |
| Receiving and decoding | 0.37 | |
| Steps of the state machine, idle time included | 0.27 | |
| Decoding and validating the descriptor, with the noise check | 0.24 | |
| Two signatures and the report's hash | 0.20 | 0.10 |
| Stack growth | 0.20 | |
| Mask expansion | 0.13 | 0.11 |
| The test network's own records | 0.09 | |
| Building the classifier | 0.08 | |
| Other | 0.36 | |
| Total | 8.30 | 2.35 |

The work that the roofline counts is within 1.5 times of it, sending aside. The roofline omits the erasure, the durable writes and the
wake-ups, and assumes the sparse flips of a large roster, which the benchmark's 20 relays cannot use.

| Not built | Gain, derived from the profile | Reason |
|---|---|---|
| AES-CTR as the noise generator | About 0.5 ms for a roster of 20, 0.1 ms for 6,500 | Changes the cryptography. Its key schedule would now be erased like those of the masks. |
| Reuse an unchanged measurement's decoding, checks and classifier | Less than 0.32 ms | A second path through the check of a signed descriptor, for less than 5%. |
| Verify the seven signatures as a batch | Less than 0.26 ms | Another acceptance rule, and another module in the relay's trusted code. |
| Fixed-base multiplication for the ephemeral X25519 keys | Less than 0.39 ms | `crypto/hpke` offers no way; it needs an own HPKE. |
| Parse the keys or create the layer before the window opens | None | Moves the cost out of a measured phase. |

## An idle relay

The goal is 0.02% of a core. The benchmark's 0.085% includes a status per second, because its rounds are short. Its part `idle` has one per 15 s, and gives 0.033 to 0.039%. **The goal is missed.**

Ten relays with such a schedule took 285 us per second on a Xeon, with 5.5 context switches. A source's heartbeat comes each second, and finds the caches cold.

| Cost | Share | Why it stays |
|---|---|---|
| Scheduler, monitor thread, and the socket's read and write | 30% | One wake-up per heartbeat |
| Adding the empty frame to the masked vector | 15% | An idle relay must do the work of a busy one, or its timing would show its load. |
| `Step` | 16% | It notices steps of the clock and stalls. |
| Parsing the heartbeat with `encoding/json` | 10% | A second parser for the line that decides coverage, for 0.003% of a core |
| Checking that the socket's path exists | 5% | A removed socket must return before its source's gap costs the round. |

The first three rows alone are 0.017% there, and 0.022% on the benchmark's machine.
