# Open: a relay that receives nothing after a round's end sends no report

Found by an independent model, reproducing the known limits.

**How it showed.** Its requests arrive, its counts are complete, and it is excluded as `no_report`.

**Two executions.** In one, the relay's clocks are right. In the other, its machine was reverted to a memory snapshot and has lost events. Without an answer the relay gets the same inputs in both, and must not report the second.

**Next step.** The tally could tell them apart, if a report stated the relay's time and its spare allowance. But the report would then leave a relay that may be reverted, and two vectors with the same masks reveal their difference.

**Test.** `TestRelayThatReceivesNothingAfterTheEnd`, expected to fail.
