# An incoming collector fired the margin alert

**Found by** an independent model, testing the monitoring.

**Symptom.** It exported 0 enrolled relays for each round of the previous generation.

**Cause.** An unknown count was exported as 0.

**Fix.** A collector has no counts for other collectors' rounds, and an unknown count has no sample.

**Cost.** None.

**Test.** `TestIncomingCollectorKnowsNoRelayCountsOfEarlierRounds`, `TestMetricsHaveEachKnownCountOnce`.
