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
