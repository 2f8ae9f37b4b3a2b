# The benchmark command, and timing the other interfaces

**Problem.** The speed targets had no single reproducible measurement, and the commands outside a round had been timed
only in process, never through the binary with files on disk.

All figures here are from 2 to 4 cores of a 32-core AMD EPYC machine that other work kept busy (load average over 30).
Repeated timings differed by up to a factor of 2.

**Separating a relay's round from its idle time.** Idle CPU of 0.06% is 12 ms in a 20 s round, twice the target for the
round itself.

- First attempt: run a workload without events at two round durations, and read the intercept of the line. It needs no
  second source of data, but it multiplies the noise: under load, rounds of 4 s and 8 s gave an idle share of -3.9 ms.
- Chosen: sample idle CPU directly from `schedstat` of real relays, and subtract it from a workload with rounds of 4 s,
  where it is under 3 ms.

**Interfaces.** Medians of 3 for commands, one run for nodes. History and results were on tmpfs, so no figure contains
an fsync.

| | small | large |
|---|---|---|
| `plan`, 10 and 100,000 relays | 11 ms | 585 ms |
| `verify`, 10 and 100,000 relays | 21 ms | 394 ms |
| `send`, 1 and 5 million events | 12 ms | 2.1 s |
| tally start-up, 2 and 3,650 rounds | 31 ms | 205 ms |
| `/v1/rounds`, 2 and 3,650 rounds | 1.3 ms | 2.2 ms |
| `results` as CSV, 2 and 3,650 rounds | 21 ms | 3.8 s |
| the same with `--verify-full` | 31 ms | 13 s |
| catch-up of an empty tally, 2 and 3,650 rounds | 66 ms | 14.9 s |

The slowest, catch-up, has no single cause. `Ledger.Merge` of a 582 KB result took 8.9 ms on a disk. Of its CPU time,
33% were three durable writes, 27% Ed25519 and 17% SHA-256. The writes hold the ledger's lock, so they do not run in
parallel. It happens once per lost disk, newest round first. [finalize.md](finalize.md#catch-up-of-ten-years) has the later changes.

`send` spends 30% of the profile of `BenchmarkSendCommand` copying lines into its buffer, and 13% reading the clock that
assigns each event to a tick. It exceeds 2 million events per second, and was left alone.

**Change.** The roster parser now sizes its rows from the number of lines. For 100,000 relays it allocates 51 MB instead
of 92 MB. No gain in time was measurable: medians of five alternating runs were 188 ms before and 196 ms after, and
single runs ranged from 114 to 226 ms.

## Collectors without the relays' CPU time

**Problem.** In `full-size.toml` the relays take about 20 ms each per round, and share the cores and the disk with the collectors. The turnaround of v0.3.0 was 7.3 to 8.2 s on one disk and 4.1 to 4.8 s in memory at the design stage, but 1.7 to 2.1 s under a scripted load generator.

| Relays of the generator | Finding |
|---|---|
| A script of the requests, as at the design stage | It had no probes, backoff or failover, and would have needed the grants written a second time. Its fast retries exaggerated a collapse at 250,000 relays. |
| The product's state machine, with files in memory | It follows every change of the protocol. 3,000 relays took 530 KB each at the peak, and 3.8 ms per round, of which 1.2 verified and parsed the descriptor. |
| **The same, with one parsed descriptor per process, no stored data, and masks computed ahead** | 240 KB each. About 1 ms of a relay's time remains in the bursts of enrollments and reports. |

`tests/lightrelay` has those relays for both `swarm` and `tests/links`. Each adds the square of its number in place of its noise, so a wrong set gives a wrong total. The noise fraction is 0.6, since a top-up would hide that.
