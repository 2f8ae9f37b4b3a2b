# Open: a relay is included without the events of a copy that the tally learns of too late

Found by an independent model, testing known limits. This is what remains of [a conflict after the report](conflict-after-report.md).

**How it shows.** Two runs of a relay each have a daemon. One reports. The other first reaches the tally after the shards have closed, or after the first has stopped. The relay is included with the first run's events only.

**Why no fix exists.**

- *After the closing.* Until the proposal, the execution is the same for every collector and for the first run as one without a copy. That one must include the relay, and a round has one result. Waiting longer only moves the edge.
- *After the first run has stopped.* Its report is only in a sum, so the tally can include it or publish nothing. The tally sees the same messages when a relay reports a complete round, is reverted to an older disk, and its source reconnects. That confirmed report must stay, and one relay must not be able to block a round.

**Test.** `TestCopyThatTheTallyLearnsOfTooLateExcludesItsRelay`, expected to fail.
