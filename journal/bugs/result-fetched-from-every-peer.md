# A slow keeper fetched each result from every collector

**Found by** an independent model, testing slow links.

**Symptom.** At 10 Mbit/s it downloaded 186 MB for two results, and missed its votes.

**Cause.** A fetch stopped counting once the peer's poll was 700 ms late, and the poll waits behind the result.

**Fix.** A running fetch of a result counts until a poll fails, and at most two run at once. The same run downloads 114 MB, stores four results and publishes every round.

**Regression.** If the peer died silently in that transfer, the copy came a poll's timeout later, and the node answered 503 meanwhile. The simulation showed it, and was first changed to allow it. A fetch now stops counting once the poll is 700 ms late and no transfer with that peer has advanced for as long, and the allowance is gone.

**A further copy.** A peer that had refused one fetch, because its link was busy, counted as unresponsive during the next, so a second copy was requested at once. `TestSlowLinksAddNoTrafficAfterATakeover` showed that when a change of the closing moved its schedule: 1.204 times the bytes, and 1.154 after the fix.

**Tests.** `TestResultInTransitIsNotFetchedAgain`, `TestSilentDeathOfASourceDelaysAResultByLessThanAPollsTimeout` (9.3 s before), and the simulation's `isPropagated`.
