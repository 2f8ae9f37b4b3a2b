# Restored collectors wait for a generation that had no round

**Found by** an independent model, testing the [wait for earlier rounds](round-list-awaits-departed-collectors.md).

**How it showed.** Every collector was re-keyed before the first round, and the previous ones stopped for good. Later, all were restored from backups that had every round. Rounds were published, but `/v1/rounds` answered 503, also if a further successor preceded the backups.

**Cause.** A restored node no longer knows that it has fetched the history. `listHistoryGaps` then accepts only a stored round from before the re-keying as evidence, and none exists.

**Fix.** Backups hold the [complete ranges](../complete-ranges.md).

**Test.** `TestRestoredCollectorsListRoundsAfterAGenerationWithoutRounds`.
