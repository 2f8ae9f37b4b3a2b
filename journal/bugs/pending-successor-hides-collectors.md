# A pending successor let a wrong clock erase a keeper's keys

**Found by** an independent model, testing the core under faults.

**Symptom.** A keeper started with its clock a year ahead while a successor was pending. Both described rounds were aborted, although every collector ran.

**Cause.** The node chose its peers by its unconfirmed time, so it never polled the collectors that would have outvoted its clock.

**Fix.** `boundTime`: for choosing peers and admitting keys, an unconfirmed time counts no further than the latest confirmed time or published round.

**Cost.** After a restart, a node polls the previous generation until its time is confirmed.

**Test.** `TestPendingSuccessorDoesNotHideTheCollectorsFromAClockThatIsAhead`.
