# The black-box promise check

**Problem.** Tests that share code or an author with the roles share their assumptions. `tests/promises` was written from the
requirements and the docs by a model that did not read the implementation, and drives only the binaries.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Exactness under real noise | seeded noise; a statistical bound; huge values | Huge values. Seeded noise needs another binary. With `user_bound` 1, sigma is about 50 and an event at least 2^20, so a 9 sigma limit misses no event. |
| Event values | equal; random | Random multiples of 2^20, so that a lost event and a repeated one do not cancel. |
| `kalcount send` chooses its own ticks | avoid round boundaries; encode each event | Each event of a batch has its own base-4 digit. Batches cross boundaries freely, and an event in two rounds shows. |
| Liveness | expected outcomes per scenario; derived from the faults | Both. Random scenarios and other machines need the derivation. It is conservative: it demanded 193 of 480 random rounds, of which 440 were published. Scripted scenarios therefore pin their outcomes too. |
| Partitions | firewall rules; proxies | A proxy per link, through each node's own network file. It needs no privileges and can drop one direction. |

The checker's own tests judge 46 variants of a valid record and require exactly the expected promise to fail, or none.

## Runs

Loopback, 8 relays, 3 keepers, rounds of 20 s, on a shared 32-core machine with a load average between 140 and 980.

| Run | Rounds | Published | Faults | Wrong totals |
|---|---|---|---|---|
| First 16 scenarios, on 2 cores beside 4 busy loops (145 s) | 44 | 39 | 144 | 0 |
| Seeds 100 to 147, 10 rounds | 480 | 440 | 3,295 | 0 |
| Seeds 300 to 323, 12 rounds, `-fault-rate 0.5` | 288 | 280 | 1,138 | 1 |
| Seeds 200 to 215, 6 rounds, `-fault-rate 2` | 96 | 78 | 1,141 | 0 |
| All 22 default scenarios at 73d4bd0 (128 s) | 59 | 54 | 190 | 2 |

In `real_noise`, (total - truth) / sigma over 1,987 counters had mean -0.012 and variance 0.965 with all 8 relays, and mean
-0.018 and variance 0.987 with 4.

## What it found, at 73d4bd0

1. **A copy of a relay gives a wrong total** (`relay_copies_after_goodbye`). Two processes resume a checkpoint whose source had
   said goodbye. The idle one enrolls first; the tally refuses the one with traffic, and then includes the idle one's report.
2. **A source that starts in a round's last second gives a wrong total** (seed 311, reduced to `source_starts_at_round_end`).
   After the previous source's goodbye the relay seals 0.1 s after the end. The new source says hello 50 ms later with a tick
   of that round. It is told `counted: false`, but the result includes the relay.
3. **An old disk costs the next round too** (`relay_old_disks`, `relay_old_disks_after_goodbye`). A relay restored to a shutdown
   checkpoint inside the enroll window is refused for a round that starts 6 to 7 s later. `relay_old_disks` passed before bf9ba81.

## Wrong guesses

- Round key files were assumed to be named by round ID. They are named by Unix times, and the erasure check's positive control
  failed until it parsed those.
- After a stall, a delayed fault crashed a source 0.1 ms after its start, before its hello, and the checker reported its events
  as lost. No relay can know of such a source, so a source is now crashed only after its first welcome.
- While the machine had no process IDs left, 6 of seeds 300 to 323 failed: nodes could not start, or could not write a checkpoint
  at SIGTERM, and one relay reported late. None of those published a wrong total. A further run of 40 seeds was stopped for that
  reason and has no result. Each scenario has 12 nodes, so limit `-concurrency` on a shared machine.
