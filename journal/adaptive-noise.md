# Noise that follows attendance

## Problem

Every collector [tops up](top-up-noise.md) the whole shortfall below the target t, which was 93% of the listed relays. In a network like Tor, 4.6% are missing with a roster of 2 days, and 12.7% with one of 30.
At the design stage, 15% missing raised a distinct count's error from 1.41% to 2.6%, and left 12 countries within 10%. A target three points below the attendance gave 1.5% and 31.

## Privacy

The [proof](../docs/privacy.md#why-the-noise-suffices) needs only h = t - c: the secret slices number at least (m - c) + max(0, t - m) for every t. The target depends on earlier included sets, which are public, and composition allows such adaptivity.
So a false history can cost only accuracy, which any collector can destroy anyway. A keeper that lacks a named result therefore signs, and a lost disk costs no round.

The design allowed any t from c + 3 on. With h = 3, 3,445 guards would add 1,148 times the required variance. No total has fewer relays than the threshold, so that is the least target.

A model that had not written this checked it, and found that it holds. Each collector's `CheckCounts` ties h to t and to its own c, whether or not it has the results, and `TestEveryAcceptedTargetMeetsTheBudget` covers the range.

## The margin

The variance is M / h times the required one. With 7 collectors and 85% included, a point of t above the attendance adds 6.6%, and a point below it 1.7%. The best t is therefore the 20th percentile of the attendance, which a fixed margin matches for only one spread.

Mean M / h over 20,000 simulated rounds, each with the 7 results before it, and c = 25%. MAD is their median absolute deviation.

| Attendance | 0.93 | Median | Less 3 points | Less MAD | **Less MAD and 1 point** | Minimum |
|---|---|---|---|---|---|---|
| 85% of 3,445, independent | 2.074 | 1.448 | 1.491 | 1.441 | 1.450 | 1.441 |
| 85% of 530 | 2.071 | 1.496 | 1.495 | 1.478 | 1.479 | 1.482 |
| 85% of 100 | 2.078 | 1.599 | 1.554 | 1.563 | 1.558 | 1.575 |
| Log-normal absences; median 4.6%, 95th percentile 8.4% | 1.419 | 1.442 | 1.427 | 1.427 | 1.422 | 1.436 |
| Likewise 12.7% and 18% | 1.896 | 1.544 | 1.510 | 1.518 | 1.513 | 1.533 |
| 85%, and 73% on a tenth of the days | 2.180 | 1.580 | 1.585 | 1.569 | 1.569 | 1.668 |

The chosen rule is within 0.7% of the best in every row. Following the median gives nearly all of the gain, and the margin up to 3% more. Seven results cover a week, and three bad days do not move their median.

A result in which the role is withheld is skipped, since a target matters only for published totals. A tally node keeps the targets of a registered draft, or each new result would cause a revision.
