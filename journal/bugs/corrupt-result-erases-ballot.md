# A keeper deleted its sum with the only copy of a corrupt result

**Found by** an independent model, testing the collectors.

**Symptom.** One keeper had stored a result, and the others were down. Its file was then damaged, and the tally lost its disk. The round got no result, although every keeper had stored its sum.

**Cause.** The ledger drops the entry of a corrupt result, to fetch it again. The keeper took a ballot without an entry for that of a round which the network file has reassigned, and deleted it.

**Fix.** It first gives the ledger the ballot's descriptor and proposal again, as at a start. That fails only for a reassigned round.

**Test.** `TestKeeperReleasesAgainAfterTheLossOfAnUnpublishedResult`.
