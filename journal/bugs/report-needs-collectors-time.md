# Open: a relay that receives nothing after a round's end sends no report

Found by an independent model, reproducing the known limits.

**How it showed.** Its requests arrive, its counts are complete, and it is excluded as `no_report`.

**Cause.** In one, the relay's clocks are right. In the other, its machine was reverted to a memory snapshot and has lost events. Without an answer the relay gets the same inputs in both, and so cannot decide by itself. A fix is possible all the same.

**Next step.** The tally could tell them apart, if a report stated the relay's time and its spare allowance. Such a report may leave a relay that is reverted, and two vectors with the same masks reveal their difference, so it needs a fresh layer and its enrollment. That changes the protocol, and was not built.

**Test.** `TestRelayThatReceivesNothingAfterTheEnd`, expected to fail.
