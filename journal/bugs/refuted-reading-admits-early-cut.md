# Wrong readings admitted an early cut, and later right ones did not undo it

**Found by** an independent model, testing the collectors.

**Symptom.** Relays and one tally node shared a clock that was 8 s ahead. The relays were included with the events of a period 8 s early.

**Cause.** The lower bound was the maximum over a round of readings, and a cut's bound was never checked again.

**Fix.** For the present time, the last reading overrules the earlier ones. Once it shows a round's end, it also revises the bounds of the first cut and of the first possible commit.

**Failed attempts and wrong guesses.** Letting any later reading revise them excluded the relay for one stale answer, which `TestStaleTimeOfTheTallyCostsNoRound` showed. Overruling the bound of a cut or a reference at once did the same: after a pause of the tally's machine, one stale answer excluded every batch relay from the next round, which an earlier bug's script showed. Readings that are right only between the boundaries [needed another rule](readings-wrong-at-both-boundaries.md).

**Cost.** If the tally's time falls behind by over the limit and stays there, the running round excludes its relays too. A relay cannot tell that from this bug.

**Tests.** `TestLaterReadingsRefuteAnEarlyStart`, `TestStaleTimeAroundTheStartCostsNoRound`, `TestStaleTimeReopensNoRoundForBatches`.
