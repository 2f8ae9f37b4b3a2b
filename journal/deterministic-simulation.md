# Deterministic simulation

## Problem

The worst failures need two or three faults within milliseconds of a protocol step. Real processes reach few of those
interleavings per hour and cannot repeat one. `internal/simulation` runs the real relay, keeper and tally code on one goroutine, and a
seed fixes everything. Its package comment has the commands.

## Model

- A schedule has 2 to 4 keepers, 6 to 10 relays, rounds of 8 to 20 s, and up to 11 faults of up to 6 of the 27 kinds in `faults_test.go`. Half of the
  faults are aimed at an instant at which the protocol takes a step. Some schedules also change the measurement, the roster or the collectors.
- A schedule ends once a round that started after the collectors' last fault is published.
- Signatures, encapsulations, masks, noise and the message encoding are real. Clock, network, disk, key workers and sources are fakes.
- Each source has its own bin. The check redraws each included relay's noise and subtracts it, so a wrong total names its source.
- Every 16th seed runs again with other events. Everything that relays store, log, show and send must be equal to the nanosecond and the
  byte, except masked vectors and their signatures.
- Each fault records its effect and period. From those, the liveness check derives which rounds had to publish and which relays had to be included.

| Choice | Alternative | Why |
|---|---|---|
| One task queue behind `node.Runtime` | `testing/synctest` with real goroutines | It fakes time but not the order of goroutines, so a seed would not repeat. Not built. |
| Real cryptography | Fake masks | Cancelling masks are what is under test. In a profile, signature verification took 21% of the time and HPKE 23%. |
| Deliberate bugs through `go test -overlay` | Failpoints | The product has no hook. Each costs a compilation, so they are behind `-mutations`. |

## The long run

Seeds 100,000 to 199,999 ran at commit eef61a9 in 17 minutes, as 20 processes on a loaded 32-core machine. For speed, an overlay cached successful
Ed25519 verifications of identical bytes.

| Figure | Count |
|---|---|
| schedules; of those, repeated with other events | 100,000; 6,249 |
| faults injected; crashes at a write; failed writes | 550,362; 30,877; 64,087 |
| messages lost; delayed; duplicated | 955,362; 641,259; 484,245 |
| rounds run; published; aborted; unconfirmed | 287,790; 269,566; 18,023; 201 |
| rounds that had to publish; of those, not published | 195,687; 0 |
| relays that had to be included; of those, excluded | 1,226,053; 0 |
| wrong totals | 0 |
| unacknowledged events missing under the first exemption below | 17 sources |

Fourteen schedules failed the final erasure check, which ran right after an abort at expiry, before a keeper with a slower clock could know of it. The check
now waits 3 s after an abort, as it does after a result, and the 14 pass at the same commit.

## Bugs found

| Seed | Symptom | Cause and fix |
|---|---|---|
| 660, 982 | wrong total | After a backward clock step the source stayed in a tick that was opened without its round, and the relay forgot that. It now remembers steps of up to 60 s, the longest through which a source waits. |
| 3684 | wrong total | A periodic checkpoint listed a source as gone. The source came back, and the checkpoint was restored. Its return now begins an epoch. |
| 8109 | wrong total | A source killed after a clock step counted as gone before the round, although its open tick was inside it. |
| 103580 | wrong total | Epochs followed the clock, so after a clock step a restored checkpoint contradicted nothing. They now grow by one, a resume adds a random gap, and every resume claims a downtime. |
| 100782 | wrong total | A relay was wiped while its clock was before the round's start, and reported a second vector. The tally now refuses the report of a vector that replaced an enrolled one after the start without a checkpoint. |
| 258 | lost round | A successor's tally described its first round early, and the round before it was never described. The tally now fills gaps. |
| 1796, 1889 | lost relay | A source that started after the round's end and disconnected before the seal cost the relay that round. |
| 200210, 202616 | lost relay | A cleanly restarted relay withdrew its downtime before the start, so a tally with an old disk took its vector for a late one. It now keeps an empty downtime. |
| 232, 621, 865 | keeper not named | Keepers that had voted followed the returning keeper's abort without recording who had been missing at expiry. |
| 6888 | wrong `welcome` | After a clock step the relay said `counting` for a round that it had sealed. |

The fix for 100782 has a price: a relay that crashes in the enroll window after it has enrolled, and reaches the tally again only after the
start, loses that round. A clean restart does not.

The checks were wrong too, each time by demanding too much: a key lost long before the start, followed by an outage (1119, 1237); a descriptor lost with a relay's
disk (2083); a source that only polls (10403); a second copy of a relay that enrolled for the next round (105372, 113068, 113285); and erasure checked before
every keeper could know the outcome (105615, 115948).

## Deliberate bugs

All are caught. The number is the first seed, counting from 0, that showed a violation when the bug was added.

| Bug | Seed | Check |
|---|---|---|
| disk answers before fsync, and a crash loses four writes | 19 | erasure |
| round key is not erased | 0 | erasure |
| keeper votes before its ballot is on disk | 35 | liveness |
| keeper votes twice | 16 | one set |
| keeper releases without a certificate | 0 | one set |
| keeper votes before it erases | 0 | erasure |
| keeper steps in a loop | 0 | rate |
| collectors accept too few relays | 32 | enough noise |
| collectors ignore lineages | 39 | exact |
| two runs from one checkpoint share an epoch | 39 | exact |
| tally ignores its own outage | 94 | liveness |
| relay counts a replayed tick | 60 | exact |
| relay ignores a gap | 21 | exact |
| checkpoint has the live masks | 0 | fresh masks |
| relay logs a count | 0 | no side counts |

"Keeper votes twice" had been caught by luck: later, over 1,000 seeds missed it, because two tallies that share the relays rarely both have enough reports. Half of the
second tallies now start just before a deadline while keeper 0 and a relay are down, and seed 385 shows it. The long run predates that change.

A wrong guess: a disk that loses only its last write gave no violation in 200 seeds, so that fake loses four.

## What the checks exempt

- A total may lack events of a source that the included relay could not know of: it never connected during the round, it first connected after the
  report because the clock had stepped back, or the relay's disk is old. No such event may have been acknowledged as counted.
- Of two copies of a relay, only the included one answers for its source. The other's acknowledged events are lost. This was too wide, and hid
  wrong totals: see [release-check-simulation.md](release-check-simulation.md) and [fencing.md](fencing.md#rejected-options).
- A keeper whose round keys came back from a backup may hold a used key until expiry and vote again. It must still release only one sum.
- A round need not publish if a collector's clock was wrong by more than the 200 ms skew between its enroll window and its expiry, or if two tallies ran during its enroll window.

## What it cannot show

- Each callback runs to completion, so it finds no data race and no interleaving inside a handler.
- It does not run the transport, the storage package, the workers or the `client` package. Its keepalive period is a tenth of the grace period, as under
  the default schedule; the real transport's is at least 1 s, which is longer for short schedules.
- A seed is tied to the code: one more random draw changes the rest of its schedule. At commit 16945df, five of seven checked seeds (660, 1796, 3684, 8109, 100782) no longer
  reached their bugs. The seeds still run, and each bug now has a scripted test in its role's `regression_test.go`. `TestRevertedFixes` reverts each fix and requires that test to fail.

## Gaps that it has not found

- A relay that is wiped while its clock is before the start goes unnoticed if the tally does not hold its earlier enrollment. We considered dating the relay's start by
  the tally's clock, as `Status.Time` minus the relay's uptime. That misses a clock that is set right before the first status, and any step within the tolerance that skew
  needs, and a tally whose clock is ahead would exclude sound relays. Refusing every first enrollment after the start would exclude relays that only reach the tally late.
  [fencing.md](fencing.md#rejected-options) closes the case with a monotonic clock.
- A relay that withdraws a downtime also withdraws the evidence that it resumed that checkpoint. If the checkpoint is restored in the round with the clock before that
  resume, neither the epoch nor a downtime contradicts it. A scripted test showed the wrong count. A withdrawn downtime now keeps its epochs.
