# A report that awaited the collectors' time ignored a declared loss

Suspected by an independent model, reading the fix of [a crash in an outage of the tally](crash-while-awaiting-time.md), and reproduced in unit tests.

**How it showed.** The tally was down at a round's end, and the relay sealed the round unverified. A late source then declared that it had lost ticks of the round, reported a stall across its end, or connected and died. The relay sent the report when the tally returned.

**Cause.** Only ticks that arrived, and the relay's own clock, could withdraw such a report.

**Fix.** Until its time is read, the report is subject to the evidence that a counting round is: a loss withdraws it, a source's lead adds to its error, and it waits for the ticks of every known source.

**Wrong guess.** Giving up on any declared loss is not enough. After a crash, every source's `acknowledged` looks like one. The report's file therefore has each source's cursor, which also spares a replay of ticks that the report has.

An independent model then showed that a crash forgot the evidence: 160 of 279 events were published. The file is now written again whenever that changes, and a run without a checkpoint withdraws a report that was waiting for a source.

**Cost.** The unverified file grows by the IDs of the round's sources.

**Test.** `TestEvidenceAgainstAnUnverifiedReportOutlivesACrash`, `TestUnverifiedReportIsWithdrawnOnLaterEvidence`, `TestUnverifiedReportOutlivesAReplayOfItsOwnTicks`.
