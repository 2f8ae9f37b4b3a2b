# Finalize: from the report deadline to a verified result

## Problem

At full size the figure was 198 ms against a target of 150, and it grew with the roster.

## Method

A scratch build logged the start and duration of about 30 functions in every process. The machine was shared with builds and
tests, so single runs vary by tens of milliseconds. `tests/finalize` runs the same closing for up to 100,000 relays, with a small vector.

| Link, ms, one round each | 6,500 before | 6,500 after | 100,000 after |
|---|---|---|---|
| Proposal drafted, saved and delivered | 40 | 46 | 36 |
| Keeper 0's vote | 56 | 11 | 32 |
| The other votes | 40 | 22 | 58 |
| Certificate saved, releases | 15 | 10 | 29 |
| The tally's result | 22 | 10 | 46 |
| The keepers' results, receipts | 53 | 21 | 65 |
| Download and verification | 15 | 13 | 57 |

The first row at 6,500 is about 4 ms of work. The deadline is a whole second, at which every relay on the machine handles a tick, and
the traces show the tally stalled for 18 to 35 ms in one of several short functions.

| Build | Full size, ms, each round | 100,000 relays, ms |
|---|---|---|
| Before | 179, 241, 217, 178 | 1,375 |
| With 1 to 3 | 179, 186 | |
| With 4 | 132, 99 | 528 |
| With 5 | 97, 140, 101, 109, 113, 82 | 323 |

Only about 80 ms between the last two figures at 100,000 is in the sums and erasures; the rest is in steps that did not change. The last
row also has concurrent changes to the tally, the keeper and the relay. At 18,000 relays the last build took 92 to 107 ms.

## Changes

| # | Change | Gain by itself |
|---|---|---|
| 1 | The roster is encoded, hashed and decoded without reflection, and a result is compared with its encoding in chunks. | `BenchmarkVerifyResult`: 14.2 to 5.1 ms at 6,500 relays, and 122 to 177 ms to 44 ms at 100,000. Tests compare it with the reflected encoding. |
| 2 | A round's thresholds are computed once per collector, and a state file is written without a copy. | A check of the set: about 15 ms to 1 ms at 100,000. Each collector made two. The copy was not measured. |
| 3 | Keepers get the releases and assemble the result. | With 1 and 2, the last three rows went from 90 to 41 ms. At 100,000 a keeper receives 0.45 MB instead of about 10 MB (derived). |
| 4 | The tally forecasts the set. The worker moves its running sum to that set and frees its garbage. | A sum in the full network: 6 to 34 ms to 2 ms. Ending the worker, alone: 5.3 to 2.7 ms, with 7 MB resident instead of 20. |
| 5 | A set that equals the previous one does not cross the worker's pipe again. | A sum at 100,000: 27 to 36 ms to under 3 ms. |

No write or fsync was removed or reordered.

- **A keeper stores the result that it assembles only if its summary is the tally's.** Ed25519 lets a signer make many valid
  signatures. A dishonest keeper could otherwise give two collectors different votes, and split the receipts over two results.
- **A prepared sum never leaves the worker.** Two forecasts that differ in one relay would leave that relay's mask in the keeper's
  heap, which the vote does not erase.
- **Released keepers** ignore the forecast and do not offer to assemble. Either tally published with released, new and mixed keepers.
- **A report after the forecast** costs the pipe and one map lookup per relay again, but only that relay's expansion.

## Failed or not built

| Attempt | Outcome |
|---|---|
| `MarshalCBOR` on the roster, and nothing else | 14.3 to 8.8 ms only. The library copied and checked its output twice more. |
| Keepers get the releases before the tally has stored the result | Not built. A collector with an empty disk counts on the tally holding every published result. |
| Keepers write their files while the tally does, and sign after a second request | Not built. At most the tally's 10 ms, or 46 ms at 100,000, for a cache of unreferenced files and a second request. |
| The other keepers prepare while keeper 0 votes | Not built. The forecast also helps keeper 0. |
| The tally does not save the certificate | Not built: 3 to 6 ms. |

At 100,000 relays the largest remaining steps are the two writes of a 10 MB result (25 and 40 ms, with six keepers on one disk),
the client's grouping by operator (16 ms) and `findMissing` (8 to 20 ms in each of the two votes).

## Catch-up of ten years

The limit is the disk. A round is a result of 594 KB, a summary and a record, each with two fsyncs. `Store.Write` alone took 5.4, 2.5 and
2.0 ms per round with 1, 6 and 24 writers, which makes 7.2 s for 3,650 rounds.

| Build | 913 rounds, s, two runs | 3,650 rounds, s |
|---|---|---|
| Before | 7.5, 5.8, with changes 1 to 4 | 17.5 |
| A result's record is written outside the ledger's mutex | 4.9, 4.2 | |
| Three fetches at once per collector | 2.7, 2.2 | 8.2 |
| Concurrent writers share a directory's fsync (reverted) | 3.0, 2.6 | |

The tally's peak memory rose from 52 to 67 MiB. Up to 18 results are now in memory at once, not 6. One file per round would lower the limit
to 2.7 s, but changes the stored format.

## Reading ten years

`results --from` took 1.8 s here; the earlier 3.9 s did not recur. Its limit is its output: 978 MB take 1.2 s through a pipe, by `dd`.
With `--statistic` the output is small and it still took 1.2 to 1.7 s. The first guess, the collector's CPU budget, was wrong. The
client's live heap is a few megabytes, and `GOGC=1000` gave 0.35 s. A ballast of 32 MiB does nearly the same without
multiplying the heap of `--verify-full`.

| Seconds, two runs | Before | With the ballast |
|---|---|---|
| All statistics | 1.84, 1.76 | 1.45, 1.47 |
| One statistic | 1.66, 1.43 | 0.43, 0.42 |

## Long paths with loss

The target is 1.5 s at round trips of 100 to 200 ms with 1% loss. The closing has four sequential exchanges: keeper 0's vote, the other votes, the releases and the receipts. A transfer of 82 KB to or from six keepers
almost surely loses a segment, which costs a further round trip, so the roofline is about seven round trips: 1.05 s at 150 ms and 1.4 s at 200.

`tests/finalize` ran with `-full-vector -host ADDRESS` in a network namespace, whose TCP passed through the TUN emulator of [transport-libraries.md](transport-libraries.md): 1% loss each way, MTU 1,500, BBR, 4 busy cores.

| Build, cumulative | Relays | Round trip, ms | Rounds | Seconds: median and range |
|---|---|---|---|---|
| Before | 1,000 | 150 | 12 | 4.65 (1.59 to 7.28) |
| The proposal is a delta of the forecast, and goes to all keepers at once | 1,000 | 150 | 12 | 4.15 (2.20 to 6.46) |
| BBR restarts before a large frame | 1,000 | 150 | 20 | 1.62 (1.15 to 2.56) |
| The same | 1,000 | 100 | 8 | 1.26 (0.99 to 1.73) |
| The same | 1,000 | 200 | 8 | 2.00 (1.75 to 2.73) |
| The same, a later commit | 6,500 | 150 | 5 | 1.41 (1.32 to 1.80) |

**The bytes were not the main cause.** `ss` showed one connection's estimate at 0.11 Mbit/s beside others at 30. All slow connections had left BBR's start-up phase, after which a low estimate recovers by a quarter in eight
round trips. Selecting Reno and BBR again resets that state. The transport does so before a frame of 16 KiB or more, on a path of 10 ms or more, if the socket has no backlog and would pace the frame over more than a round trip.
CUBIC is left alone and was not measured. No automated test covers the reset, because loopback has no such path.

The first change is not resolved by itself, and the second was not measured without it. It takes 32 bytes per relay, and one transfer of the masked sum, off the critical path. A keeper holds the offered proposal only in memory, and takes no
step without keeper 0's vote. It learns nothing that keeper 0, which may be dishonest, does not. A request that omits something is sent once; if the keeper has lost it, the next has the whole proposal.

| Not built | Why not |
|---|---|
| Traffic that is linear in the keepers | A receipt says that a keeper stores a result, which verifies only with every release. |
| The sum travels encrypted with the vote, and the release is its key | About one round trip, for new cryptography in the most sensitive step. |
| No fetches while a round closes | They use other connections, and are what closes a round whose tally has failed. |
| A result without its roster | Keepers assemble the result, so the roster is not on the critical path, and a result verifies with the network file alone. |
| Fewer writes | All of the closing takes 0.1 s on one machine. |

## Against v0.1.0

Protocol 2 adds two durable writes before the first vote: the closed shard and the proposal's register. In nine rounds each, finalizing took 124 ms (107 to 146) against 119 (98 to 140).
A profile by 10 ms shows that the relays' and sources' tick fills all cores for the first 40 ms in any version, and that no collector computes for more than a few milliseconds per step after that.

| Attempt | Outcome |
|---|---|
| The tally does not save the certificate | Built, and not kept: 117 ms (104 to 135) against 119 (99 to 133), nine rounds each. |
| The ledger does not save the proposal that the register holds | Not built. That copy keeps a second masked sum from leaving a tally whose register file is corrupt. |

## A large vector between replicated collectors

The target is 1.25 times the roofline at 100 Mbit/s and round trips of 150 ms, with 8,000 counters, 250 countries and three nodes per collector. **It is missed: 9.1 s against 4.65.**
`tests/links` ran that network with 1,200 relays, Reno, no loss and a grace period of 40 s, once per row, on 3 cores. A scratch build logged every call between collectors. A sum has 328 KB, and the proposal 367.

| Step | Round trips | MB through one link | Roofline, s | Measured | With warm windows |
|---|---|---|---|---|---|
| Read and close the shards | 2 | | 0.30 | 0.35 | 0.33 |
| The draft's register, and the draft set | 2 | 0.73 | 0.36 | 0.95 | 0.35 |
| Consent and approval | 3 | | 0.45 | 0.67 | 0.65 |
| Keeper 0: proposal, agreement, ballot | 3 | 2.5 | 0.65 | 2.03 | 1.39 |
| The other keepers' ballots | 2 | 1.4 | 0.41 | 2.00 | 0.94 |
| Releases to the tally | 2 | 2.0 | 0.46 | 1.37 | 1.06 |
| Releases to the keepers, and receipts | 1 | 11.8 | 1.09 | 1.77 | 1.21 |
| Until the result is published | 15 | 18.4 | **3.72** | **9.1** | **5.9** |

I expected the bytes to matter, and they are a sixth of it. Linux resets the congestion window of an idle connection to ten segments, so 330 KB take five round trips and 2 MB take eight. Seven such transfers follow one another, which adds about 29 round trips.
The last column sets `net.ipv4.tcp_slow_start_after_idle = 0` on every collector, in their first round, so some connections had never grown a window. No socket option has that effect for an unprivileged process, and the [operators' manual](../docs/collector-operators.md#large-networks) now recommends the setting.
The traces also showed work that was done twice: a vote that went to a keeper's next node while the first was sending its ballot, a second coordinator, and many nodes that fetched the whole result from one. A later build with fewer such copies also took 9.2 s, in one run.

Because the cost of a transfer is logarithmic in its size, each overlap gains at most one slow start. The gains are derived from the traces, and none was built.

| Option | Gain, s | Why not |
|---|---|---|
| The proposal travels encrypted during the consent, and the approval releases its key | 0.65 | Two masked sums must never reach the keepers. A second key would become part of that guarantee. |
| The agreement names the proposal by its digest | 0 | The ballot that follows would then pay the slow start of that connection. |
| The other keepers pass the offered proposal to their siblings while keeper 0 votes | 0.8 | It needs a cache and a fallback in the code that decides a vote. |
| The encrypted sum goes to the tally with the vote | 0.7 | The tally would keep the ciphertext of an aborted round, which the keepers' erasure could not reach. |
| Keepers send their releases to each other | 1.3 | The tally cannot know that all have arrived, so it needs a wait and a second way to assemble the result. It is the best of these. |
| Each large message is striped over four connections | 1.9 | Reassembly and its memory limits in the transport. It would also help on lossy paths. |
| Padding warms each connection one step ahead | 2.5 | It doubles the bytes, which are the limit on slower links. |

Even all of the first five would leave 5.6 s, which the one setting nearly gives. A daily result that comes 30 minutes after the round's end does not justify them.
