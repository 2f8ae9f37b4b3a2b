# Exact noise sampler

## Problem

Each round a relay draws about 2,000 discrete Gaussians and flips bits in a sketch of 2^19 bits, in a
fresh process. Its whole CPU budget is 6 ms per round, so the aim for noise was 0.3 ms with no tables.
Floating-point samplers leak through the values that they cannot produce. Slice variances run from 4 to
beyond 2^64 (byte counters on a small roster). Small slices also rule out rounding a continuous sample:
sigma 20.9 over 3,900 honest relays is 0.33 each.

Figures are from `go test -bench . ./internal/noise ./internal/privacy`, on one core of a shared 32-vCPU
AMD EPYC machine with Go 1.26. Ranges span two or three runs while other work ran.

## Gaussian

| Option | 2,000 samples | Allocations |
|---|---|---|
| Canonne, Kamath and Steinke's sampler in `math/big` (the tests' reference; non-cryptographic source) | 7.4 to 7.7 ms | 90,000 |
| One rejection step in 128-bit integers (chosen) | 0.23 to 0.35 ms; 0.42 ms at variance 5 | 0 |
| Inversion table per variance | not built: needs set-up in every process, and cannot cover sigma 2^56 | |

The reference alone exceeds the relay's budget. Its acceptance exponent also has the denominator
2 * variance * scale^2, which needs up to 225 bits, so narrowing its integers was not enough.

The chosen sampler proposes a block k with weight exp(-k) and a uniform integer x in that block of
ceil(sigma) integers, and accepts with probability exp(k - 1/2 - x^2 / (2 * variance)). That merges the
reference's two rejection steps, and every term fits 128 bits. It accepts 48% of proposals (derived), and
fewer when ceil(sigma) is far above sigma, which is why variance 5 is the slow case. Two further steps
remove division and draws; their gains were not measured separately:

- A Bernoulli trial compares one 64-bit digit of a uniform real with the fraction by multiplication, and
  draws another digit only on a tie.
- Bernoulli(1/e) folds the first 12 terms of its series into one uniform draw below 12!: 1 draw for 2.7.

The only departure from the exact distribution is that magnitudes stop at 127 blocks, so that they fit a
signed counter. The mass beyond is under 2^-11000.

## Flips

| Method, 2^19 bits | p = 1.2e-4 (6,500 relays) | p = 1/256 | p = 0.13 (4 relays) |
|---|---|---|---|
| One draw per bit | 3.2 to 4.6 ms | 4.0 to 5.0 ms | 4.2 to 4.5 ms |
| 64 comparisons at once, bit by bit | 0.44 to 0.60 ms | 0.53 ms | 0.57 to 0.66 ms |
| Exact geometric gaps | 0.008 to 0.010 ms | 0.26 to 0.34 ms | 8.2 to 8.7 ms |

Neither fast method wins everywhere, so both are in the product, with the switch at p = 1/256. The usual
geometric skip, log(u) / log(1 - p), is floating point. The exact one gets Bernoulli((1 - p)^n) from the
alternating binomial series, in the same way as Bernoulli(exp(-x)).

## Random source

The generator is 47% of the sampler's profile. For 20,000 words, ChaCha8Rand takes 0.12 ms and AES-CTR
0.035 ms. AES would save at most 0.09 ms, 1.5% of the relay's budget, but the standard library keeps its
key schedule where the caller cannot overwrite it, and it is slow without AES instructions. ChaCha8Rand is
one erasable struct with a specified, portable stream, so it stays.

## Result

The whole slice of the default measurement takes 0.27 to 0.37 ms, with one 320-byte allocation, the
generator, which is erased. That is at the aim when the machine is quiet and above it under load.

Tests: chi-square of a million samples against the mass function at ten variances from 1 to 2^112, each
with a control that must reject a variance 3% off; a two-sample test against the reference; the digit
comparison against `math/big`, ties included; and a fixed vector, which also passes with `GOARCH=386`.
The sampler is not constant-time.
