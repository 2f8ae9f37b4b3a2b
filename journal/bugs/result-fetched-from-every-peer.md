# A slow keeper fetched each result from every collector

**Found by** an independent model, testing slow links.

**Symptom.** At 10 Mbit/s it downloaded 186 MB for two results, and missed its votes.

**Cause.** A fetch stopped counting once the peer's poll was 700 ms late, and the poll waits behind the result.

**Fix.** A running fetch of a result counts until a poll fails, and at most two run at once. The same run downloads 114 MB, stores four results and publishes every round.

**Cost.** If a peer dies silently in that transfer, the copy comes a poll's timeout later.

**Test.** `TestResultInTransitIsNotFetchedAgain`.
