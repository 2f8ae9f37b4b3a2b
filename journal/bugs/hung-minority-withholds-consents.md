# Open: several hung nodes of a large tally withhold the relays' consents

**Found by** an independent model, testing [the fix for one hung node](announced-waits-outlast-deadlines.md).

**Symptom.** Three adjacent nodes of seven were paused 1 s before a deadline that was half a grace period before the expiry. The round was aborted with every report confirmed, and 9 consents missing. With two of five nodes, one of four runs failed. It was not compared with v0.4.0.

**Cause**, by reading. `LimitWaits` does not bound the spread of dials, and a search waits for a multiple of that at each hung node.

**Rule that would fix it** (not built). Bound the spread by the time to the expiry too, and do not multiply the wait while a consent is overdue.

**Test.** `TestRelayPassesAHungMinorityBeforeTheExpiry`, expected to fail.
