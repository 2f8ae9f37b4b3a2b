# A follower's stall below `--max-lag` was a gap

Found by an independent model, testing the clients.

**How it showed.** Three stalls of 1.7 s excluded a relay whose daemon had written every heartbeat on time.

**Cause.** A heartbeat that was read after the stall was dated before it, so the silence until the next one seemed too long.

**Fix.** Coverage still ends at the earliest time that a heartbeat can have, but silence begins at the latest.

**Cost.** None.

**Test.** `TestStallBelowMaxLagIsDeclaredAndEndsNoCoverage`.
