# Distinct counts

> **Partly replaced.** With [segments](segments.md), only the relays of a sketch's role carry it, and [top-up noise](top-up-noise.md) lowers its error.

## Problem

Count 2 to 8 million client addresses over all guards to within 2%. A client uses about three guards, and no
relay may hold anything per user.

## Options

The first three were rejected on paper in the starting design, and their figures come from there.

| Option | Verdict |
|---|---|
| A set, Bloom filter or HyperLogLog per guard | Each is per-user state on a machine that can be seized, and the sum over guards counts a client about three times. Their merge (OR, maximum) is not linear, so masks would not cancel. |
| Private set-union cardinality (PSC) | Far less noise (standard deviation 71), but it needs verifiable shuffles between keepers: a second protocol with its own failures. |
| The parity sketch on guards only | 40% less upload over the network, but its noise would then need 85% of the guards as well, and relays would have different layouts. |
| The parity sketch on every relay (chosen) | Linear over XOR, so it shares the counters' masks, set agreement and checksum. Costs 64 KiB per report. |

## Error

Simulated with the product's hasher, flips and estimator at 2^19 bits, epsilon 0.5 and 6,305 of 6,500 relays,
over 60 rounds each (`go test -v -run TargetScale ./internal/sketch`). Four rounds draw every relay's flips; the
rest draw their combined probability once. An observed figure is itself uncertain by 9% of its value.

| Clients | Observed relative error | Declared |
|---|---|---|
| 2 million | 1.79% | 1.69% |
| 8 million | 1.52% | 1.69% |

The declared error includes the covariance between bits. Treating bits as independent is nearly the same at this
noise, but without flips and sampling it would overstate the error of a small count by sqrt(2).

Declared error by load, the number of sampled identifiers per bit (derived):

| Load | 0.25 | 0.5 | 1 | 2 | 3 | 3.47 |
|---|---|---|---|---|---|---|
| Relative error | 3.2% | 2.0% | 1.7% | 2.3% | 4.2% | saturated |

## Sample rate

Too low a rate degrades slowly, and too high a rate loses the day's count. Setting the next rate to
bits / estimate fails after one odd round: an estimate near or below zero gives the full rate, and 2 million
clients at that rate are a load of 3.8, which is saturated. So the next rate uses the estimate plus one standard
error, and at most doubles per round. That was meant to limit one odd round to a load of 2, but an estimate serves every
descriptor until the next result. One quiet round and one lost round quadrupled the rate: 2 million clients then gave "at least 1,655,758" in one
run, and a standard error of 4.9% in another, against 2.1%.

| Rule | Load after one quiet round and n lost ones | Rounds to raise a rate 100-fold (derived) |
|---|---|---|
| At most twice the preceding descriptor's rate | 2^(n+1) | 7 |
| At most twice the rate of the estimate's own round | 2 | 21, because an estimate is three rounds old |
| Chosen: the first rule, for the lower rate that the two latest results suggest | 1 | 8 |

Saturation divides the rate by 4, except when the lower bound is 0. Then the flips hide the count at any rate,
and dividing would only drive the rate to its minimum.

## Hash and randomness

The salt is public, so the hash needs only to be uniform, portable and fast. SipHash-2-4 takes 17 ns for a
16-byte address and does not move its input to the heap. `hash/maphash` cannot take a shared key.

A long-lived generator for the per-tick random bits would reveal, by its position, how many words were touched.
The operating system's generator can have such a position too, in its user-space buffer. Each call therefore reads
exactly 32 bytes from it, whatever was touched, expands them and erases the expansion. That takes 5 us for a
sparse tick and 72 us when every word is touched.
