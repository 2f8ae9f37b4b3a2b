# Intervals of ratios and quantiles

**Problem.** In a user trial, a mean and a median had to be computed by hand, and had no interval. Both come from noisy totals,
so an interval that ignores the noise or the width of a bin would mislead most where a reader needs it.

Each figure below is the share of 20,000 simulated rounds whose nominal 95% interval contained the truth, with a standard error of
0.2 points. `go test ./internal/results -v -run 'Ratio|Quantile'` prints those of the chosen methods. The other methods are
one formula each, and ran on the same draws.

## Ratios

| Numerator, denominator, in sigmas | First-order error of the quotient | Quotients of the opposite ends | Fieller (chosen) |
|---|---|---|---|
| 1,000, 1,000 | 94.9% | 99.4% | 94.9% |
| 10^6, 10 | 94.9% | 95.0% | 95.0% |
| 100, 4 | 92.4% | 97.7% | 96.9% |
| 100, 2 | 88.7% | 97.6% | 97.3% |

The first-order interval fails for small countries. The opposite ends are up to 41% too wide. Fieller's interval holds each r for
which numerator - r * denominator is within its noise of zero, so it is exact. It exceeds 95% above only because a denominator
whose interval reaches zero gives "unknown", which counts as containing the truth.

Distinct counts and network estimates have asymmetric intervals. Each end of the ratio therefore uses the operands' margins on the
side that moves it outward. With a log-normal denominator of 2% to 50% error, that covered 94.9% to 95.0%. With the estimates of
grouped sketches as denominators, it covered 2,847 of 3,000 ratios.

**Which relays.** Two counters of one role lack the same relays, so their extrapolations cancel, and the ratio is labelled as that of
the included relays. Dividing raw totals of two roles would be off by the ratio of their coverages, with an interval of noise alone.
So such operands enter with their network estimates.

**Scale.** `value` divides raw values, like every other `value`. The site also applies the operands' scales, or "bytes per user"
would be per request.

## Quantiles

| Histogram | The bin of the noisy quantile | A test at each edge (chosen) |
|---|---|---|
| The median is just above an edge | 50.2% | 97.6% |
| Two equal modes with empty bins between them | 50.5% | 97.4% |
| The 0.99 quantile, in a tail that is lost in the noise | 26.2% | 98.4% |
| Large counts | not run | 100% |

At each edge, the count below it less the quantile's share of the total has a known noise. Each end of the interval moves inward
only while that difference is significant, so one test per side can exclude the truth, however many edges there are.

Interpolating the ends would give a far narrower interval, but the counts cannot tell whether a bin's events are all at one of its
ends. The interval is therefore at least one bin wide, and covers more than 95%. Only `value` interpolates.
