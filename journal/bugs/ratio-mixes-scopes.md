# A ratio of the included relays has an extrapolated numerator

**Found by** an independent model, testing the published figures.

**Symptom.** 4 connections per client were shown as 10, labelled "included relays only", with 60% of the guards' weight outside the roster.

**Cause.** Operands of different kinds each took their best value, and a distinct count has no network estimate.

**Fix.** If either operand lacks relays and cannot be extrapolated, both are raw.

**Follow-up.** With that rule alone, one missing guard turned a ratio of two roles from 10.0 into 3.9 under one `definition`, as an independent model found. The definition now has the scope: `TestDefinitionOfARatioChangesWithItsScope`.

**Cost.** Such ratios change for earlier rounds too.

**Test.** `TestRatioOfTheIncludedRelaysExtrapolatesNoOperand`.

**A regression,** found by an independent model, testing the clients: the table of a series printed no line where such a ratio's definition changed. It skipped the comparison while the measurement and the scope stayed the same. It now compares every round, which costs a digest per bin (`TestTableMarksARatioWhoseScopeChangesWithTheIncludedRelays`).
