# A tally that started with its clock ahead lost every described round

**Found by** an independent model, testing collectors' clocks.

**How it showed.** One of 8 relays was absent. A one-node tally restarted with its clock an hour ahead for 2 s, and both described rounds expired with 7 confirmed reports.

**Cause.** Until the first confirmation, the agreed time is the node's wall clock. The tally stored that as the time of an outage, and waited for the absent relay until after it.

**Fix.** Each Step moves the instants from which a round's deadlines are computed back to the present, if they are later (`clampStoredTimes`). The ledger does the same for the last contact with a failing peer.

**Cost.** None.

**Test.** `TestStartWithClockAheadDoesNotDelayTheDeadline`, and `TestCollectorThatStartsWithAWrongClockDelaysNoRound` in the simulation. Both show the wait after a start; the other instants were found by reading.
