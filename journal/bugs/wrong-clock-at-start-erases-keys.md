# A keeper that started with its clock ahead lost its round keys

**Found by** an independent model, testing the collectors.

**Symptom.** Three ways, each 3 of 3: one failed fsync just after the start erased every key; a failed start erased valid shares because a sibling with the same wrong clock had answered; and the keeper did not wait for its key volume, and aborted the round.

**Cause.** `erasingRuntime.Exit` and the wait for the volume used the unconfirmed wall clock. A failed start used the latest answer of any node.

**Fix.** All three use the running keeper's rule, through [one type](../confirmed-time.md). A lead by reading is fixed with them: after a change of the boot ID, a failed start took the machine's whole uptime for time since the deadline was stored.

**Cost.** See the design entry.

**Tests.** `TestFatalErrorErasesNoKeyByTheWallClock`, `TestSiblingDoesNotOutvoteTheOtherCollectorsAtAFailedStart`, `TestKeeperWithItsClockAheadWaitsForItsKeyVolume`, `TestUptimeOfAnotherBootErasesNoKeyAtAFailedStart`, `TestClockThatIsBehindKeepsNoKeyAtAFailedStart`, and the simulation's `TestSchedulesWithStartsWithAWrongClock`.
