# A tally that stayed stale after a pause excluded its relays

**Found by** an independent model, testing [the rule for sustained readings](readings-wrong-at-both-boundaries.md), of which it was a regression.

**Symptom.** A node of the tally was paused with its clocks, and then reached no keeper. Its relays were excluded, or the round was lost, although the time was right at both boundaries.

**Cause.** The wrong guess that a stale time ends with the tally's next poll. That holds only if the poll is answered: the samples from before the pause go on confirming the time.

**Fix.** The tally says that its time may be stale unless votes of the last one and a half sync timeouts confirm it. Such a reading never counts as sustained, and [overrules no earlier one](stale-time-refuses-batches.md).

**Not chosen.** Withholding that time would exclude each relay that boots in an outage of the keepers.

**Cost.** Readings that are right only while the tally lacks recent votes do not refute wrong ones at both boundaries.

**Tests.** `TestTimeHasRecentVotesOnlyWhileOtherCollectorsAnswer`, and the row "may be stale" of `TestStaleTimeOfTheTallyCostsNoRound`.
