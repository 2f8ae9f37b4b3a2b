# A batch with an unknown flag excluded its relay from every later round

**Fixed** by [event streams](../event-streams.md). A usage error leaves no record. Test: `TestUsageErrorIsExplainedAndCostsNoRound`. The rest of this entry describes event protocol 1 and its tests.

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** After one `send --format json`, `send --log-level=debug` or `send --quiet FILE`, 6 of 6 continuous relays with a healthy daemon were excluded until `kalcount reset-sources`.

**Cause.** [An earlier fix](usage-error-records-wrong-log.md) gave the word after an unknown flag a log run, for which a relay waits in either mode.

**Fix.** Such a word is a possible log (`SavePossibleLog`). Its record is a failed batch's with the latest valid end, and only a relay in batch mode applies batch records. The path's follower, once it has a log run, or `kalcount reset-sources` ends the record at that time. A flag that is `--follow` with letters transposed, repeated or omitted stands for it, and still leaves a log run.

**Cost.** In continuous mode, a further log with another flag in place of `--follow`, such as `--tail`, [is missed again](refused-follower-without-log-record.md). In batch mode, the round in which the record ends is lost too, and batches fail until then. A relay that later changes to batch mode applies the record.

**Why the rest is open.** In batch mode the typo still costs each round until the reset, as the command's message says. In one execution, `send --x FILE` is a follower's command, and a daemon goes on writing FILE. In the other it is a batch's, and nobody does. No process reads FILE afterwards, so the relay has the same inputs in both.

**Not tried.** Ending the record at a corrected batch, because a batch can also be a one-time catch-up of a live log. Ignoring a missing path without a slash or a dot, because `--tail events` would give a wrong total.

**Test.** `TestPossibleLogCostsLaterRoundsOnlyInBatchMode`, `TestPossibleLogEndsAtTheStartOfItsOwnFollower`. `TestBatchWithAnUnknownFlagCostsNoLaterRound` is expected to fail.
