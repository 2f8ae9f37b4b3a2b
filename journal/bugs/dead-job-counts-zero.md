# A batch relay whose job had died was included with zero

**Found by** an independent model, checking the documents' limits.

**Symptom.** The relay was in every later round with 0, at full coverage.

**Cause.** One batch made it report for ever.

**Fix.** A relay without sources gives up a round without a committed batch, at its verified end. `status` has a problem in the last tenth of such a round, and from then until the next commit.

**Failed attempts and wrong guesses.** A problem from the round's start would have alerted all day for a job that runs in the evening.

**Cost.** Each round needs a batch, if need be an empty one. One missing batch of several remains a [limit](undeclared-daemon-is-missed.md).

**Tests.** `TestRoundWithoutABatchIsNotReportedAsZero`.
