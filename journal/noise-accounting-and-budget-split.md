# Noise accounting and budget split

> **Partly replaced.** [Top-up noise](top-up-noise.md) and [segments](segments.md) replace the sizing of slices and the bound over many rounds. The accounting and the budget split are current.

## Problem

One (epsilon, delta) must cover many statistics, and the noise must come from thousands of relays, of
which some drop out and some collude.

## Accounting

Sigma for statistics of bound 1 at (0.3, 1e-11):

| Option | 20 statistics | 2,000 statistics |
|---|---|---|
| PrivCount: split epsilon and delta linearly (figures from the starting design) | 475 | 51,595 |
| zCDP with the conversion of Canonne, Kamath and Steinke (chosen) | 93.3; 93.6 with `rejected_events` | 933 |

The conversion minimizes over the Renyi order a, which suggests one search nested in another. At the
minimum, rho = -ln(a * delta) / (a - 1)^2, so a single bisection on a gives both directions. A relay's
whole check of the parameters takes 5 us. A test compares the result with a grid search over orders.

A sum of discrete Gaussians is not a discrete Gaussian. The bound of Kairouz, Liu and Steinke adds a term
per changed counter which, at 6,500 relays, is 471 for slices of sigma 0.5 and 7.2e-4 for sigma 1 (starting
design), against a rho of 0.00115. At sigma 2 it is 7.2e-17. So slices have a floor of variance 4, and the
term at that floor is subtracted from each statistic's rho. The cost is a least sigma of 161 at 6,500 relays
and 632 at 100,000, which no default statistic comes down to.

For loss over many rounds, `plan` takes the lesser of two valid bounds: the sketches' epsilons added
linearly, or converted to rho = epsilon^2 / 2. The default gives 16.7 for 30 days and 113 for 365, where
plain addition gives 24 and 292.

## Budget split

Relative errors from `kalcount plan` on 6,500 relays, for the default measurement, and for it with one rare
statistic added (bound 20, expected total 2,000):

| Split | Default: worst statistic | With the rare one: its error | With the rare one: `exit_streams` |
|---|---|---|---|
| By `budget_weight`, equal unless stated (chosen) | 0.122% | 89.8% | 0.128% |
| Equal relative error, as in PrivCount | 0.078% | 27.3% | 27.1% |

Equal relative error gains a factor of 1.6 in the good case. In the bad case it multiplies a headline
figure's error by 200 and still leaves the rare statistic nearly useless. The starting design saw the same
(0.04% to 21%). It also makes noise depend on guessed totals. It is therefore only a suggestion of `plan`,
printed beside the errors that it would cause.

## Slices

Slices are equal, sized so that h = (least included) - (colluding) of them suffice. That costs a factor
sqrt(6500 / 3900) = 1.29 in sigma. Options not built:

- The full noise at every relay needs no assumption about collusion, but costs sqrt(6500) = 81.
- Slices by traffic weight would need each relay to learn its weight from the roster, which it never downloads.

## Agreement between nodes

Logarithms differ in their last bits between architectures, so collectors cannot require equal
calibrations. The descriptor carries integers. The tally multiplies the requirement by 1 + 2e-9, and others
accept from 1 + 1e-9 to 1 + 1e-6 times their own, so tolerance never admits less noise than the budget needs.
Thresholds use exact decimals: in floating point, ceil(0.55 * 100) is 56.

The set check first counted operators in one map per group and took 1.4 ms at 6,500 relays and 55 ms at
100,000, with one operator per relay. One shared map brought that to 0.8 ms and 29 ms.
