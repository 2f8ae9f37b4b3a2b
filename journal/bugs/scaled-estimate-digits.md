# `scaled_estimate` had wrong digits

**Found by** an independent model, following up leads.

**Symptom.** At coverage 1 it differed from `value` by 249.

**Cause.** It was divided as a float64.

**Fix.** Only the offset from `value` is a float.

**Cost.** None.

**Test.** `TestScaleKeepsEveryDigitAtFullCoverage`.
