# A restored keeper lacks the roster in use

Found by the simulation's profile `commands`, in 1 of 4,000 schedules.

**How it showed.** A keeper was restored from a backup that preceded a new roster, and every round with that roster was aborted. The tally then logged that the keeper had not approved the roster, and described no further round.

**Cause.** The keeper had signed the roster, so it stayed approved. But its content travelled only with an open round or a result, and an aborted round drops it.

**Fix.** A node that lacks the content of the roster in use asks one peer at a time for it, by its digest.

**Rejected.** Keeping the roster in an aborted round's evidence would send it with each later vote or observation of that round.

**Test.** `TestRestoredKeeperFetchesTheRosterInUse`.
