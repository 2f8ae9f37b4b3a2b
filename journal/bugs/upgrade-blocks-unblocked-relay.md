# The upgrade blocked an unblocked relay again, at a tally that was once restored

**Found by** an independent model, testing the operators' tools.

**Symptom.** A tally was restored under v0.4.0. Much later it blocked a relay, unblocked it, and was upgraded before the next result. Every later result named the relay as `blocked`.

**Cause.** A restored tally without a published list [inherits the blocks of the latest result](restore-loses-unpublished-block.md). It tested the flag of a restore, which is never cleared.

**Fix.** Only the time since which the state directory is in use decides. A restore resets it.

**Test.** `TestOnlyARestoredTallyWithoutAListInheritsTheBlocksOfTheLatestResult` fails without the fix.
