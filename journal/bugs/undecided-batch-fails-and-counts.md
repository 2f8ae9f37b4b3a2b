# A batch that stopped waiting for a daemon failed, and could count

**Fixed** by [event protocol 2](../event-streams.md). A batch that may have committed has exit status 3, and a repetition with its ID cannot count twice. Test: `TestBatchCountsOnceAndOnlyIfItCommits`. The rest of this entry describes event protocol 1.

**Found by** an independent model, testing the [repeated goodbye](counted-batch-reported-uncounted.md).

**How it shows.** A batch ends while its relay has no daemon, and the daemon returns within `max_source_gap`. The total has the batch, but the job fails in two cases. If it is repeated, its events count twice.

- Its timeout passes first. `send` exits with 1 and names the condition. Python's `close` logs that, and returns False.
- It is suspended until the round has closed. It then says that its events were not counted.

**Cause.** At the timeout, an execution in which the daemon returns is identical to one in which it does not. After the closing the relay has dropped the round, and `explainUncounted` answers as for a time without one.

**Remedies.** None has been tried. Giving up the round would exclude a relay whose daemon restarts in time. A right answer after the closing needs a stored outcome, or an "unknown" in the event protocol.

**What an operator can do.** Give such jobs a timeout above `max_source_gap`.

**Cost.** None, since no fix is in place.

**Test.** `TestBatchRepeatsItsGoodbyeAfterItsRoundHasClosed`, expected to fail.
