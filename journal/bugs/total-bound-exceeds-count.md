# The lower bound of a distinct total exceeds the count in one round of 40

**Found by** an independent model, reading the estimator.

**Symptom.** If one small group is saturated, the total of all groups is shown as "at least" a figure. In 2,544 of 100,000 simulated rounds that figure was above the true count. Every other lower bound has a margin of 4 or 5 standard deviations.

**Cause.** `SumEstimates` took the low end of the total's 95% interval as the bound. A large saturated group hides that, because its own bound is far below its count. The sweep missed it, because it allows 6% of misses for intervals and bounds together.

**Fix.** The total's bound uses `lowerBoundDeviations`, as a single level's does.

**Cost.** Such a bound is lower by two standard errors of the unsaturated groups. Readers compute it, so no signed byte changes.

**Test.** `TestBoundOfATotalHoldsBesideASmallSaturatedGroup`.
