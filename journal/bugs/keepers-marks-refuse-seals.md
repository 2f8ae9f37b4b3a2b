# After a lost record at most keepers, the tally refused every seal

**Found by** an independent model, testing [the seal's layer](memory-image-unmasks-report.md), of which it was a regression.

**Symptom.** Two keepers had a corrupt record in mid-round. The round was lost with no report if a third keeper was down over the enrollments, or if the tally lost its disk at the end.

**Cause.** Both keepers marked every later part, and so every seal. The tally ignored that only if it knew all keepers to have held the seal's parent.

**Fix.** A seal has the mark of its parent, at each keeper. A keeper does not mark one whose parent precedes its loss. The tally ignores the mark of a keeper that has held the parent without one.

**Not chosen.** Ignoring all marks once a majority has held the parent. That majority can include marked tags, which must still add up with later ones.

**Cost.** None.

**Tests.** `TestKeeperWithCorruptLogMarksASealOnlyIfItHasLostItsParent`, `TestMarkOfASealCountsUnlessItsKeeperHasHeldTheParentWithoutOne`.
