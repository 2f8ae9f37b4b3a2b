# Any small group of a count without a total raises result_anomalous

**Found by** an independent model, testing the published figures.

**Symptom.** A transport went from 1,000 to 7,000 of 120,000 clients, and `/healthz` answered 503.

**Cause.** The threshold was a tenth of the total's median, and an absent total had the median 0.

**Fix.** Without that median, the base is the sum of the bins' medians.

**Cost.** None.

**Test.** `TestAnomalousGroupWithoutATotalIsReportedFromATenthOfAllGroups`.
