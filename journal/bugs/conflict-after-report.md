# A relay stayed included when its copy's notice followed the report

Found by an independent model, testing known limits.

**How it showed.** A copy with 5,000,000 events reached the tally 7 s before the proposal, and the relay was included without them.

**Cause.** An inclusion was final, because a shard's sum cannot give a report back.

**Fix.** A notice marks the record as disputed. The status then asks the reporting run for its report again, and the shard subtracts it. A notice from before the start is logged, and committed at the start. A node also refuses a fork of a chain that it has seen the keepers hold. [What remains](copy-reaches-tally-after-closing.md).

**Failed attempts.** The first version compared only the enrollment, so a relay could have another vector subtracted (`TestOnlyTheIncludedVectorIsSubtracted`). It also closed the shards on the forecast's set, which a conflict could have taken below the threshold (`TestConflictAfterTheForecastExtendsTheDeadlineOfAShortSet`). An independent model found both. Remembering the first chain that a node stores would let a refused copy without a source exclude the original.

**Cost.** Protocol: `RoundStatus.NeedsReport`. Format: two new kinds of shard record, with 32 more bytes per relay, and a new log record; those of v0.2.0 still load. A second hash of each report, and one more read of the shards at the deadline.

**Test.** `TestConflictAfterTheReportTakesItOutOfTheSum`, `TestConflictNoticeBeforeTheStartOutlivesItsSenderAndARestart`, `TestTallyRefusesAForkOfAChainThatTheKeepersHaveHeld`.
