# With one node down, a join's timeout never grew

Found by an independent model, testing the tally.

**How it showed.** With writes of 2.1 s and one of three nodes down, no round confirmed a report.

**Cause.** The timeout grew only while both peers were reachable, and otherwise fell back to 2 s.

**Fix.** It grows whenever a reachable peer has not answered in time.

**Cost.** None.

**Test.** `TestJoinWaitsForTheSlowDiskOfTheOnlyPeer`.
