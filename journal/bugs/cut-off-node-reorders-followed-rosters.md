# A node that had missed a signed roster put the next before it

**Found by** an independent model, testing the operator's tools.

**Symptom.** Rounds kept the superseded roster, and the tally refused the later one as "not after the latest approval".

**Cause.** The stale node gave its entry a low sequence. After the merge that entry set the cutoff, but was not the last.

**Fix.** `Log.MayFollow` also accepts the roster whose date is the cutoff, if the latest entry is an earlier followed one. That repetition withdraws those in between.

**Failed attempts and rejected options.** Sorting entries of one sequence by date does not help a node that has missed two rosters, and would reorder stored logs.

**Cost.** The order is wrong until the next poll, which a reload triggers.

**Tests.** `TestLatestSignedRosterPrevailsAfterANodeHasMissedEarlierOnes`.
