# The baseline and the road from it

> Up to the last section these are the figures of protocol 1. [Performance](../docs/performance.md) has the current ones.

The baseline is commit `56d0c9c`, the first that ran the full-size workload exactly with no known wrong total. On a quiet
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

## Protocol 2

Each series ran two commits in turn on a fresh virtual machine with 32 Zen 3 cores, three runs of two rounds each. A semicolon separates runs.

| Series | Commit | Turnaround, s | Report, s | Finalize, ms | Tally CPU, ms | Keeper CPU, ms |
|---|---|---|---|---|---|---|
| 1 | v0.1.0 | 3.25, 2.17; 1.96, 1.78; 1.85, 1.71 | 0.49, 0.31; 0.41, 0.30; 0.34, 0.31 | 125, 104; 129, 90; 114, 100 | 1.00; 0.95; 0.94 | 0.50; 0.40; 0.39 |
| 1 | `595072d` | 1.32, 1.30; 1.38, 1.38; 1.31, 1.29 | 0.38, 0.29; 0.40, 0.34; 0.35, 0.31 | 126, 110; 134, 108; 129, 96 | 0.86; 0.89; 0.87 | 0.24; 0.25; 0.25 |
| 2 | Baseline | 20.8, 19.7; 8.04, 6.71; 8.72, 8.10 | 3.7, 8.1; 4.6, 3.3; 4.7, 3.7 | 284, 8,000; 241, 214; 262, 259 | 2.65; 1.46; 1.63 | 0.86; 0.52; 0.56 |
| 2 | `595072d` | Failed; 1.82, 1.10; 1.42, 1.52 | Failed; 0.14, 0.06; 0.36, 0.32 | Failed; 316, 312; 139, 126 | Failed; 1.06; 0.88 | Failed; 0.26; 0.26 |
| 3 | v0.1.0 | 2.39, 2.06; 1.84, 1.73; 1.83, 1.80 | 0.44, 0.32; 0.31, 0.29; 0.33, 0.31 | 136, 104; 132, 94; 127, 117 | 0.99; 0.94; 0.99 | 0.46; 0.39; 0.39 |
| 3 | `4337729` | 1.27, 1.34; 1.25, 1.29; 2.05, 1.25 | 0.32, 0.37; 0.33, 0.33; 0.39, 0.34 | 129, 120; 128, 103; 119, 102 | 0.90; 0.89; 0.86 | 0.24; 0.24; 0.25 |
| 3 | The same, both roles | 1.70, 1.44; 1.56, 4.14; 1.57, 2.43 | 0.51, 0.41; 0.43, 2.90; 0.48, 1.19 | 139, 102; 162, 295; 133, 256 | 0.98; 1.44; 1.22 | 0.26; 0.30; 0.28 |

- **Against v0.1.0**, over series 1 and 3, reports take 0.34 s against 0.32 and finalizing 120 ms against 116. Both differences are within the ranges, but neither phase is shown to be as fast.
- **Against the baseline** the turnaround is about six times shorter. Its totals were exact, and each of its runs had a violation.
- **The failed run** had two violations, not every round exact and published, and negative phase times. It followed a run in which the host withheld 1,316 s of CPU time, and the next run's phases are shifted by about 0.2 s.
  That suggests corrections of the machine's wall clock, which the oracle does not follow. The violations' text was not kept, so the cause is not confirmed.
- **Both roles** had two slow report phases. The host withheld 304 and 178 s of CPU time around them, against 20 s in the first run, and the sources' CPU time rose too. On a quiet host, nine rounds of 8 s with the [shorter announced delays](admission.md) had none: reports took 0.38 to 0.58 s, and the turnaround 1.54 s (1.43 to 1.90).
- **Prio3's** six aggregators took 156, 181 and 157 ms per report on an idle core, and 240, 256 and 229 ms with all cores busy. The collectors' 2.35 ms are 67 and 102 times less, and v0.1.0's 47 and 72 times.
  The benchmark now gives Prio3 a ballast, so that its cores do not wait for each other's collections. Without one it took 166 ms on this machine and 178 on an earlier one, which would give 71 and 76.
- **A relay** took 5.45, 5.87 and 5.19 ms per round, and v0.1.0's 6.95 in one run.

## Protocol 4

The baseline and a late commit of protocol 4 ran in turn on an idle machine with 32 cores, on its disk.

| Commit | Turnaround, s | Report, s | Finalize, ms | Tally CPU, ms | Keeper CPU, ms | Healthy relays lost |
|---|---|---|---|---|---|---|
| Baseline | 8.93, 7.09; 8.26, 7.03; 8.45, 7.32 | 4.5, 2.9; 4.9, 3.6; 4.9, 3.8 | 250, 238; 244, 230; 262, 221 | 1.57; 1.45; 1.58 | 0.57; 0.51; 0.53 | 6; 25; 121 |
| Protocol 4 | 3.52, 3.03; 3.72, 3.21; 3.16, 3.14 | 1.0, 0.9; 1.1, 1.1; 1.1, 1.1 | 694, 644; 819, 744; 781, 745 | 1.08; 1.12; 1.15 | 0.28; 0.29; 0.28 | 0 |

The turnaround is 0.41 times the baseline's. Protocol 2 had about a sixth, but its relays synced neither their reports nor a consent. Finalizing takes three times as long, for the consent.
