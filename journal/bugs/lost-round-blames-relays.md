# A round that was lost to a dead keeper said "relays: 0 reported"

**Found by** an independent model, testing the collectors.

**Symptom.** A keeper was down from a round's end to its expiry. The reason named it, and added "relays: 0 reported, 7 needed". The tally's log said "1 responses are needed from 0 known nodes".

**Cause.** Since [the seal](memory-image-unmasks-report.md), a report waits for every keeper, but the tally still signed its count. The log's message came from the keeper's nodes being left out of a request after their failed polls.

**Fix.** The tally signs no count of reports while an enrollment waits for a keeper, or for a quarter of a grace period after that. Without any report, the same holds for every outage that [moves the deadline](../../docs/protocol.md#the-deadline). A round with a pending proposal keeps its count. The log names each keeper, and the errors of its polls.

**A regression,** found by an independent model, testing the fix: at first every outage removed the count. A restart of one second before the expiry then hid that half of the relays had been dead all day.

**Not chosen.** Counting the seals that wait. Most relays get no grant to send one while the keeper is down.

**Cost.** If a keeper holds up an enrollment and too few relays run as well, the reason names only the keeper.

**Tests.** `TestRoundThatIsLostToAKeeperBlamesNoRelay`, `TestLateOutageThatKeepsNoReportOutHidesNoShortageOfRelays`, `TestPendingSetThatIsNotStoredNamesTheKeepersThatAreDown`.
