# Canonical forms of the measurement and the roster

## Problem

Collectors approve both files by digest, and their operators save them with different tools. Equivalent files must give one value. Every
relay also decodes, validates and compiles the measurement each round, within a budget of 6 ms for all its work (from the starting design).

## Decisions

**Integer sets are merged ranges.** The default has two statistics of 953 bins each. As ranges the whole measurement encodes in 2,481 bytes,
and `BenchmarkPrepareRound` (canonical decode, validate, compile) takes 71 to 95 us. Ranges in a file go under `value_ranges`, not `values`,
where `"18-24"` could as well be a label.

**Parameters are decimal strings.** Signed messages hold no floats, and thresholds such as ceil(0.85 * n) are computed from the exact decimal.

**`rejected_events` takes the largest bound of any event count.** A bound of 1 would give less noise. But a source that omits one field has all
its streams rejected, and the statistic would then publish the stream count with 1/30,000 of the sensitivity that the default declares.

A type that is only summed declares no such bound, and v0.1.0 fell back on 1. Since roles filter events, one relay with a stale role feeds this counter in ordinary operation. With only
`exit_bytes` measured, its stream count was published with a sigma of about 160, which protects a user with one stream.

| Option | Finding |
|---|---|
| Refuse such a file unless it sets the bound | Exact, but a valid file of v0.1.0 would stop its collectors at the upgrade. |
| Do not count those events | A misspelled summed field would be silent again. |
| Clip per relay | Needs an unmasked count at the relay. |
| The sum's bound | Sound for events that add at least 1, but 400 million makes the counter useless. |
| The sum's bound, up to the shipped 30,000 events (chosen) | Leaves the shipped file, and any that counts each summed type, unchanged. Other files get a new digest. |

A type that only a distinct count reads has no bound to derive from, and relies on those of the other statistics. Assuming 30,000 there would hide misspellings in every small
measurement with a distinct count, whose events are typically connections, at 12 per user.

**Durations are a struct.** The TOML library stores a bare integer in any integer type without calling `UnmarshalText`, so with a named
integer type `round_duration = 24` would have meant 24 ns.

**Operator spellings are refused, not merged.** `Bob` and `bob` as two operators would understate the largest operator and so the noise.
Merging them silently would have to pick one spelling, and would hide a case where they are two people.

**Weights are scaled by a power of ten, not reduced by their greatest common divisor.** Reduction would make 2:4 and 1:2 one roster, but would
change integer weights when a roster is rewritten, so that a row added later would be on another scale.

**Unknown roster columns are errors.** Ignoring them would read `wieght` as equal weights.

## Roster speed

Minimum of 8 runs of `BenchmarkRoster`, on a shared AMD EPYC VM under load:

| relays | `Validate`, first version | with a single pass for plain ASCII names | `Parse` |
|---|---|---|---|
| 6,500 | 2.3 ms | 1.7 ms | 10 ms |
| 100,000 | 59 ms | 45 ms | 190 ms |

The aim was 1 ms at 6,500. Two hash tables, of keys and of operators, remain.
