# `roster prune` removed relays whose reports the tally was still receiving

**Found by** an independent model, testing the operator's tools.

**Symptom.** On a slow link, 2 s after the scheduled deadline, `status` showed `too_few_relays` and advised `roster prune --tally-config`. That removed 8 of 18 relays. Seconds later the round was published with all 18.

**Cause.** The health check had its own copy of the deadline, with keepers' outages only. The coordinator's also moves for a queue, the tally's outage and a node's failure.

**Fix.** The check calls the coordinator's functions. While uploads are queued, a relay's status requests can wait behind them, so the node gives no list and counts every enrolled relay as running, as it does when it cannot reach a sibling.

**Cost.** After an outage, the alert about missing reports comes up to a grace period later.

**Test.** `TestRelaysAreNotAbsentWhileTheDeadlineWaitsForThem`.
