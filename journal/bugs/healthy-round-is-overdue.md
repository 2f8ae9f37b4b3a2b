# A round is called overdue before its deadline

**Found by** an independent model, testing the published figures.

**Symptom.** With rounds of 20 s and a grace of 75 s, 15 of 20 calls of `results` warned of old figures, and so did the site.

**Cause.** The list of rounds had no deadline, so the warning guessed it from the duration.

**Fix.** A closing round has `report_deadline` in the list. It is overdue a minute after twice its grace, or after a quarter of a round if that is later.

**Not chosen.** The latest result's schedule, which is wrong in the round after a change.

**Cost.** One more key in the list.

**Test.** `TestRoundIsOverdueOnlyAfterItsOwnDeadlines`.
