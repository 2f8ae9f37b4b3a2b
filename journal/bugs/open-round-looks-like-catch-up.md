# A round that awaited a lost keeper made new nodes report `catching_up`

**Found by** an independent model, testing the operator's tools.

**Symptom.** After a keeper was lost for good and replaced, a restored or added node reported `catching_up` for 7 rounds, and its `backup` exited with 1.

**Cause.** The rounds that awaited that keeper stay open. A node copies no range over an open round from a single peer, and the old generation had no quorum left, so the period stayed unsearched.

**Fix.** The problem ignores the periods of rounds that the node lists. What readers get for those rounds is unchanged.

**Test.** `TestRoundThatAwaitsALostKeeperIsNoCatchUp`.
