# Implausible totals

## Problem

A counter more than 12 sigma below zero cancelled the round. One source with 40,000 values of 2^48 wraps a counter below zero, so it could cancel every round, and
nobody could tell which relay it fed. The check was meant for masks that do not cancel, which the checksum already detects.

## Decision

The round is published, and the statistic is flagged wherever its value appears. A test on the real binary sends those 40,000 values: the wrapped and the inflated statistic
are flagged, and the others are right.

- **The upper limit is 100 times `expected_total`, after 12 sigma per bin.** `expected_total` is a planning figure that may be off by a factor of ten. The factor is a judgment, not a measurement.
  Bins are added up, so that spreading a value over 953 bins does not hide it.
- **The flag is derived, not stored.** The starting design put flags in the result. A distinct count's estimate needs a logarithm, whose last bit differs between architectures, and
  keepers must assemble the same bytes. A liar who aims at the limit could then have cancelled a round again. Everything that the flag depends on is signed, and results of format 1 get the upper limit too.
- **An implausible distinct count keeps the sample rate.** Random bits saturate a sketch, and each saturated round quarters the rate. Unchecked, the default rate reaches its minimum in 15 rounds. The lower bound
  now passes the limit after three, at a 64th, from which it recovers in six. Returning to the initial rate instead would clear the flag in the next round.
- **Charts omit implausible values,** because one of 2^62 flattens the others. The tooltip and the table show it.

## Not chosen: bounding a liar's influence

These figures are design-stage results. They come from studies before the implementation, and were not repeated.

| Option | Finding |
|---|---|
| Open noisy sums of 32 groups, and drop the outliers | One relay still shifts `exit_bytes` by 6 to 16%, and four cancel a round. Regression over 30 rounds recovers the traffic of the ten largest exits within 2 to 5%, and no relay's count may be revealed. The sketch would need epsilon 3.9. Rejected. |
| A range check, for which the relay deals secret shares at enrollment | A prototype bounds a median relay to 0.2% of a total and the largest to 4%. It costs 162 KB and 5 ms more per relay, and 0.8 ms per keeper. It needs roster weights, leaves the sketch unchecked, leaks a bit outside the privacy guarantee, and has had no review. Postponed. |

So a liar who stays within the limits is not detected, and one who does not can spoil the statistics of its segments in every round.
