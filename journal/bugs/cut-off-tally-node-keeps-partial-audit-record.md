# A tally node without its siblings kept a useless audit record

**Found by** an independent model, testing the collectors.

**Symptom.** A node that reached the keepers but not its siblings stored a record with every group omitted. It never took their complete one, and a wiped node could copy the partial one.

**Cause.** After half a grace period, a node stored what it had, whether or not it could have asked anyone.

**Fix.** A node that has lacked a majority of its collector's nodes at any time since the result stores only a complete record. Otherwise it stores none, and copies a sibling's later. Comparing the records would need a new field in the polls.

**Failed attempt.** The first fix looked only at the present majority. A node whose link returned late in the grace period then stored its partial record before it had asked anyone.

**Cost.** If a majority fails between the result and the record, the rest store no partial one.

**Test.** `TestTallyNodeWithoutItsSiblingsStoresNoPartialAuditRecord`. Its first form passed without the fix, because a node without any share stores nothing.
