# A tally node without its siblings kept a useless audit record

**Found by** an independent model, testing the collectors.

**Symptom.** A node that reached the keepers but not its siblings stored a record with every group omitted. It never took their complete one, and a wiped node could copy the partial one.

**Cause.** After half a grace period, a node stored what it had, whether or not it could have asked anyone.

**Fix.** A node that does not reach a majority of its collector's nodes stores only a complete record. Otherwise it stores none, and copies a sibling's later. Comparing the records would need a new field in the polls.

**Cost.** If a majority fails between the result and the record, the rest store no partial one.

**Test.** `TestTallyNodeWithoutItsSiblingsStoresNoPartialAuditRecord`. Its first form passed without the fix, because a node without any share stores nothing.
