# A boot clock that the only answer contradicted erased the round keys

Found by an independent model, testing the core.

**How it showed.** One of two keepers started a year ahead while the other was down, and aborted both open rounds although the tally answered.

**Cause.** After two poll timeouts without a confirmation, the keeper trusted its own clock whatever the answers.

**Fix.** Until its first confirmation, a keeper uses the earliest of its own time and those of the nodes that answer.

**Cost.** A single answering node can then delay an erasure, up to the limit by uptime.

**Test.** `TestBootClockThatTheOnlyAnswerContradictsErasesNoKey`.
