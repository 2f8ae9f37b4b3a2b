# After its machine's pause, a node denied a round that was published meanwhile

**Found by** an independent model, testing the collectors.

**Symptom.** A node whose clocks had both stood still answered 404 until its next poll.

**Cause.** It skipped the poll for a round that had not ended by its own time, or that it lacked.

**Fix.** A node that is not in every quorum first polls for such a round too. Its siblings' answers suffice, since the round needs one of them. A proposal shows that a round has ended, whatever the time.

**Cost.** At a replicated collector, a 404 for a running or future round takes one round trip.

**Tests.** `TestNodeDeniesNoRoundAfterAPauseOfItsMachine`.
