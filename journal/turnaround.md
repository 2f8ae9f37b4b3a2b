# The turnaround of 6,500 relays on one machine

**Problem.** With all state in memory, the target was 0.55 times the turnaround of v0.3.0. Instead it had grown, in one series from 1.71 to 2.10 s. The guesses were the upload grants, and relays' steps at whole seconds.

**Method.** `full-size.toml` was scaled to 600 relays on 3 cores, which is the same load per core, with rounds of 8 s. `perf` sampled all processes, and each sample went to the phase in which it fell. Other work on the machine moves a run by about 10%.

**The phases are bound by the machine's CPU time.** The samples fill 95% of the cores in each, and the median relay finishes within 10% of the last, also in v0.3.0. No wait or timer is on the path. The turnaround is the CPU time of all roles divided by the cores.

| Core-milliseconds per relay | v0.3.0, one run | Now, three runs | What it is |
|---|---|---|---|
| Enroll | 4.9 | 5.6 to 6.2 | The relay's masks and noise 1.4, and the collection that erases them 0.8; six keepers 1.5; the tally 0.4 |
| Report | 2.1 | 2.6 to 3.4 | The relay 1.7 to 2.0, with the start of the next round; the tally 0.5 |
| Finalize | 1.5 | 1.5 to 1.8 | The relay's consent 0.6; the keepers' and the tally's fixed work, which is smaller at full size |

| Build, three rounds each | Enroll, s | Report | Finalize | Sum of the means |
|---|---|---|---|---|
| v0.3.0 | 0.89 to 1.16 | 0.44 to 0.48 | 0.32 to 0.34 | 1.79 |
| Now, before the change below | 1.04 to 1.25 | 0.58 to 0.63 | 0.26 to 0.31 | 2.04 |
| The same without grants | 0.97 to 1.05 | 0.54 to 0.64 | 0.27 to 0.37 | 1.92 |

So grants are about half of the increase: 1.7 exchanges, which both ends pay. They stay, because slow links publish nothing without them. The relay's steps took 0.2 ms of the enrollment, and a source's heartbeat wakes it at the same second in any case.

**Change.** The buffer for the stored report grew twice, and the relay's collector overwrites every freed byte. It is now allocated once: encoding fell from 0.30 to 0.16 ms, and collection in that phase from 0.23 to 0.15.

**Roofline.** The target allows 4.7 ms. The cryptography of the enrollment with its erasure takes 3.3 of those, and the report's hashes, TLS and two copies about 0.6. That leaves 0.8 ms for both ends of six exchanges, three durable writes and the sources, which take about 6. **The target is missed.**

| Not built | Gain | Why not |
|---|---|---|
| The relay computes its masks a few seconds before the enroll window | About 2.2 ms, or 22% | The same work would only leave the measured interval. A relay on its own machine would enroll 2 ms sooner. |
| The keepers' assembly in [rejected-speedups.md](rejected-speedups.md) | About 0.35 ms | See there. |
| The grant of a report also carries the time | About 0.2 ms | See [tally-cpu.md](tally-cpu.md#protocol-4). |

This figure describes a test machine. A deployment's turnaround is bound by its links, and `swarm` measures its collectors.

## On an idle machine

Three runs of two rounds on 32 cores, in turn with v0.3.0, gave 1.90 s against 1.78 in memory, which is 1.07 times. An earlier series, before [the last changes](tally-cpu.md#steps-commits-and-digests), gave 2.05 against 1.86.
A further profile by phase found nothing new. Of 4.9 ms per relay in the enrollment, the keepers took 1.5, the relay's encapsulations 1.1, and its erasing collection 0.6. No other item of the relay had over 0.11 ms in any phase.

On the machine's disk, the same comparison gave 3.34 s against 6.79, which is 0.49 times. The runs took 2.99 and 3.32, 3.36 and 2.94, and 4.41 and 5.93 s; the host withheld 199 s of CPU time in the last.
**The target of 0.35 times, or 2.4 s, is missed.** The disk takes 0.3 to 0.4 s for one sync by each of the 6,500 relays, and three are on the path, so the 1.9 s in memory become at least 2.8.
Dropping one would weaken [what a relay promises](relay-state-files.md). In a deployment each relay has its own disk.
