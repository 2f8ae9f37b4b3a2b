# After a restore, a sibling followed the dropped roster again

**Found by** an independent model, testing [the rule that a restore drops pending decisions](restore-revives-withdrawn-approval.md).

**Symptom.** A node missed the withdrawal of a followed roster, and another was restored. The first copied the restore's mark, approved the roster again a second later, and a result was published with it.

**Cause.** Only the log spreads to the siblings, and `RestoredAt` does not. A dropped entry does not count for the cutoff of signed rosters, so the mark lowered the sibling's cutoff. A person's dropped approval did the same.

**Fix.** A roster that a dropped entry would have cut off waits for a person, at every node. That follows from the log, and needs no new field.

**Cost.** None beyond the restore's: one command for the roster, or the next signed one.

**Tests.** `TestSiblingDoesNotFollowARosterThatARestoreHasDropped`, `TestSiblingDoesNotFollowARosterThatPrecedesADroppedApproval`.
