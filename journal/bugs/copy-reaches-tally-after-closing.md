# Open: a relay is included without the events of a copy that the tally learns of too late

Found by an independent model, testing known limits. This is what remains of [a conflict after the report](conflict-after-report.md).

**How it shows.** Two runs of a relay each have a daemon. One reports. The other first reaches the tally after the shards have closed, or after the first has stopped. The relay is included with the first run's events only.

**After the publication, no fix exists.** Until then, the execution is the same for every collector and for the first run as one without a copy. That one must include the relay, and a round has one result. Waiting longer only moves the edge.

**Before it, the rest is a choice.** The tally knows of the copy, but cannot take the report out: the shards have closed, or the first run has stopped. It could do two other things.

- *Publish nothing.* The tally sees the same messages when a relay reports a complete round, is reverted to an older disk, and its source reconnects. That one relay's ordinary fault would then cost every relay's round, and any listed relay could block every round.
- *Publish with the relay flagged as disputed.* The total would then not be silently wrong. This needs a new inclusion in the result's format, and is the next step.

**Test.** `TestCopyThatTheTallyLearnsOfTooLateExcludesItsRelay`, expected to fail.
