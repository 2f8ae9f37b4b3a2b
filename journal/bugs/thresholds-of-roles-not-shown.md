# Status, the alert and the site ignored the roles' thresholds

**Found by** an independent model, testing the monitoring.

**Symptom.** With no exit to spare, `status` showed a margin of 50% and no alert fired. A round's page gave 60% where 5 of 5 relays were needed.

**Cause.** Only the threshold of all relays was exported, and the page printed the measurement's fractions.

**Fix.** The tally counts each role. `status`, `kalcount_open_round_role_relays`, the alert and the pages use the round's own thresholds.

**Cost.** Operators load the new alert rules. Only the tally knows the roles' counts.

**Test.** `TestHealthCountsTheRelaysOfEachMeasuredRole`, `TestBrowserShowsEveryThresholdOfARound`, and the alert rules' test.
