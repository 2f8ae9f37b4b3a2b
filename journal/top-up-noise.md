# Top-up noise

## Problem

Slices were sized for the fewest relays that may publish. `min_included_fraction` 0.85 thus cost 1.27 times the required sigma on an ordinary
day, and losing 16% of the relays cost every round until the roster changed.

## Options

Sigma over the required sigma / standard error of 2 million distinct clients, from `kalcount plan` at 6,500 relays and 6 keepers. The first
two columns follow from the same formulas without a top-up.

| Missing | No top-up, threshold 0.85 | No top-up, threshold 0.6 | `noise_fraction` 0.9 | 0.93 (chosen) | 0.95 | 0.97 | 1 |
|---|---|---|---|---|---|---|---|
| 0 | 1.29 / 1.77% | 1.69 / 5.4% | 1.24 / 1.57% | 1.21 / 1.47% | 1.20 / 1.41% | 1.18 / 1.36% | 1.15 / 1.29% |
| 3% | 1.27 / 1.69% | 1.66 / 5.0% | 1.22 / 1.50% | 1.19 / 1.41% | 1.18 / 1.36% | 1.16 / 1.31% | 1.25 / 1.62% |
| 10% | 1.22 / 1.51% | 1.60 / 4.1% | 1.18 / 1.36% | 1.28 / 1.72% | 1.34 / 1.98% | 1.39 / 2.27% | 1.46 / 2.75% |
| 15% | 1.19 / 1.40% | 1.56 / 3.6% | 1.36 / 2.10% | 1.44 / 2.60% | 1.49 / 2.96% | 1.53 / 3.35% | 1.59 / 3.99% |
| 30% | no result | 1.41 / 2.4% | 1.80 / 7.7% | 1.84 / 8.9% | 1.87 / 9.9% | 1.90 / 10.8% | 1.93 / 12.2% |
| 40% | no result | 1.31 / 1.8% | 2.04 / 18% | 2.07 / saturated | 2.09 / saturated | 2.10 / saturated | 2.13 / saturated |

0.93 is the lowest of these that keeps an ordinary day within 1.20, and it leaves four points between the usual 3% of dropouts and the first top-up.
The price is paid between 9% and 15% missing, where rounds are noisier than before, because seven collectors each add the shortfall.

## Decisions

- **One Gaussian for k slices.** The top-up is one draw of variance k * s per counter, so its cost does not grow with the outage. Drawing k slices
  would take 4 s, inside the vote, with 30% of 250,000 relays missing (13,800 exit slices of 306 us). Flips are repeated k times instead: their cost follows the flipped bits, and a combined probability would need
  a rounded power on which a keeper's nodes of different architectures must agree. At 30% missing a collector's top-up takes 13 ms, nearly all of it flips.
- **t is at least c + 3.** The starting design left t <= c undefined, which one operator with 93% of a role reaches, or a measurement of the first release with a high
  `max_colluding_fraction`. Every published set has c + 3 relays anyway, so this floor never causes a top-up.
- **The sum penalty is unchanged.** The starting design counted one more party. With a top-up the secret terms are m - c slices and one top-up, which is at most h, and the bound
  already had two terms to spare. Calibration of format 1 thus still validates bit for bit.
- **t and h are in the descriptor,** per segment, so that a summary determines sigma. `verify` recomputes them from the roster in a result.
- **An omitted `min_included_fraction` stays 0.85.** Only the shipped file says 0.6. A new default would change the digest of files that operators have approved, and lower
  their threshold without their consent. For the same reason `noise_fraction` 0.93 has no encoding.
- **The test network seeds a keeper's top-up through `mask.TopUp.Seed`,** which only its wrapper of the round keys sets. The worker, its pipe and the sampler are the product's.

## Composition of sketches

A sketch's log-likelihood ratio spans epsilon + ln(2 - exp(-epsilon)), not 2 * epsilon. The bound rho = width^2 / 8 follows from Hoeffding's lemma. A test computes the exact Renyi
divergence in both directions, at orders from 1.001 to 80: it reaches 1.0000, 0.979, 0.846 and 0.483 of the bound at epsilon 0.01, 0.5, 2 and 8, and never exceeds it.
The default's epsilon over 365 days falls from 113 to 87.4. Over 30 days it stays 16.7, where adding the epsilons is tighter.

The usual statement of the bound for sums of discrete Gaussians adds a constant at every order. The derivation in docs/privacy.md gives it only for orders from 1.71 on, so the page claims no more. The default uses the order 134.

## Measured

[Performance](../docs/performance.md#accuracy) has the runs of the real binary. The first attempt published nothing at 30% missing: its 20 relays had 7 exits,
of which c + 3 = 5 must report. In a small roster that rule, and not 0.6, is the limit. With 3 of its 10 guards missing, the top-up also
saturated one of 32 sketches of 131,072 bits, as the formula predicts for 8% of them, so the short run uses the default size.

`examples/workloads/mass-outage.toml` runs 6,500 relays and 6 keepers with seeded noise. Every counter was exact in both rounds, top-up included.

| Missing | Sigma / required | Standard error of the distinct count | Its actual error |
|---|---|---|---|
| 3% | 1.195 | 1.42% | 0.6% |
| 30% | 1.84 to 1.86 | 9.1% | 14% |

That workload scales the user bounds down. Its statistics with bounds of 3 and 1 had 1.199, 1.31 and 1.75 at 3% missing, because a slice's variance is an integer of at least 4. No shipped bound is that small.

## Second reading

A second model, which had written none of the code, derived the requirement from the design before it read the proof, and then followed the calls in relay, keeper, worker and tally. It found no set that gets too little noise.

| Check | Result |
|---|---|
| The calibrated parameters of 11 rosters, from 4 to 250,000 relays and with operators of up to 94%, in a separate 60-digit calculation at the worst included count | epsilon 0.298 to 0.29999997 of 0.3, and 0.499999999 of 0.5 for the sketch |
| Every accepted set of 1,000 random rosters of up to 12 relays (`TestEveryAcceptedSetOfASmallRosterMeetsTheBudget`) | all 88,884 within the budget; 61,642 have a top-up |
| Exact convolution of variances 4, 4, 4 and 8 against one of 20 | probabilities agree within a factor of 1 + 3e-27; the penalty allows 7e-17 |
| 4 million samples of that sum | chi-square 34.9 over 39 cells |
| The real samplers at 6,500 relays with 30% missing, less the colluding slices and all top-ups but one | exit variance 0.999 ± 0.005 of the required one; sketch epsilon 0.4999 ± 0.0003 |
| A sketch's exact Renyi divergence over the order, at epsilon 0.5 | 0.0847, under the bound of 0.0865; 30 and 365 days give 16.74 and 87.44 |

No test of a keeper or the tally had a top-up. They now show that a forecast, a retry, a restart, a padded list of inclusions and a change of coordinator give no other sum, and that a keeper stores none without its noise.
The released binary links no test code. `mask.TopUp.Seed` is in it, but nothing there sets it.

Three gaps in the statement of the guarantee are now in the manual: a tally that forgets its proposal, a minority ballot on a keeper's disk, and the bound of `rejected_events`. The last has since got
[a larger default](canonical-measurement-and-roster.md).

## Weak points

- At 40% missing the default sketch saturates, and the next round's sample rate falls to a quarter although the count has not grown. It recovers in two rounds.
- Below 15 relays, one missing relay causes a top-up. With 10 relays and 6 keepers it takes M from 10 to 16.
