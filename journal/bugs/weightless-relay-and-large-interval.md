# A missing relay of weight 0 leaves no mark, and a large interval loses digits

**Found by** an independent model, reading the code.

**Symptom.** A distinct count, ratio or quantile lacked "included relays only" if the missing relays had weight 0. Above 2^53, `low` and `high` were rounded by more than their distance.

**Cause.** The mark tested only the coverage. The interval went through `float64`.

**Fix.** The mark counts relays too, and a counter's interval is written from integers.

**Cost.** None.

**Tests.** `TestMissingRelayOfWeightZeroMakesADistinctCountPartial`, `TestIntervalKeepsTheDigitsOfALargeTotal`.
