# The baseline and the road from it

> These are the figures of protocol 1. [Performance](../docs/performance.md) has the current ones.

The tag `baseline` is commit `56d0c9c`, the first that ran the full-size workload exactly with no known wrong total. On a quiet
32-core virtual machine its two rounds took **6.48 s and 6.20 s** of turnaround. Earlier commits had passed at 1,000 processes,
but at 6,500 relays they were only tried on a busy machine, where reports missed the 5 s grace period. The baseline is close to
that limit too: on a second machine it failed the workload's inclusion check in two of three runs, with exact totals each time.

Each row is one run of `examples/workloads/full-size.toml` (two rounds) after the change, on the development machine. Other jobs
used 3 to 8 of its cores, and the same binary varied by up to 1.5 times between runs, so the profiles in the linked entries are
the better evidence for each change by itself.

| Commit | Change | Enroll, s | Report, s | Finalize, s | Tally CPU, ms | Tally peak, MiB |
|---|---|---|---|---|---|---|
| `56d0c9c` | Baseline | 3.15, 2.89 | 3.15, 3.15 | 0.18, 0.16 | 1.29 | 593 |
| `460f6bc` | [Layers in process](layer-erasure.md) (enroll) and [no report write](relay-writes.md) (report) | 1.75, 2.13 | 0.40, 0.34 | 0.23, 0.18 | 1.38 | 526 |
| `6451320` and part of the next | Shared collections in a test process (enroll), [less garbage and fewer writes](collector-speed.md) | 1.72, 1.27 | 0.26, 0.30 | 0.17, 0.19 | 1.06 | 371 |
| `0d2bf2b` | Thread and heap limits | 1.92, 1.52 | 0.36, 0.36 | 0.21, 0.13 | 1.23 | 259 |

## Wrong guesses

- The starting design put the roofline at 1.1 s from costs on one core. With all 32 virtual cores busy, an Ed25519 verification
  took 85 to 120 us instead of its 71, so the roofline has to be measured with all cores busy. The benchmark command does that.
- The first profile of the tally showed TLS handshakes on top. They belong to start-up: connections persist between rounds.
- A system-wide profile meant for the enroll window twice recorded another phase, once because the profiler took over a second
  to start. Recording a whole round and cutting it by time afterwards showed the largest cost, a write that no phase timing covered.
