# The tally remembered every relay that had ever polled

**Found by** an independent model, reading the code.

**Symptom and cause.** No entry left the map `pollers`, so a node's memory grew by a few hundred bytes per relay that had left the roster, until its restart.

**Fix.** When the list of rounds changes, the node deletes the entries without a pending request that no open round lists. That costs one pass over the map, about twice per round.

**Test.** `TestPollersThatNoRoundListsAreDeleted`.
