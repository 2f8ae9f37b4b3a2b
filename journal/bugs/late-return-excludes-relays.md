# A tally that returned in the voting time published the smallest set

Found by an independent model, testing known limits.

**How it showed.** It returned 4 s before the expiry, and included 12 of 20 healthy relays.

**Cause.** The deadline had passed, so the shards closed at the first set that met the thresholds.

**Fix.** Once per outage, relays get a quarter of a grace period, or half of the time until the expiry if that is less. No rule includes every relay after every return, because one can be within a round trip of the expiry.

**Cost.** Such a round has half as long for its votes.

**Test.** `TestReturnInTheVotingTimeWaitsForRetries`.
