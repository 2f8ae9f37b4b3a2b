# A relay's history was another relay's, or denied its rounds

**Found by** an independent model, testing the roster commands and the results site.

**Symptom.** `relay-1` showed `relay-10` after its removal. After a rename, later rounds were "not in this round's roster". In a keeper's outage, every healthy relay "was missing".

**Cause.** The only partial match won over an exact one in an earlier round, and the key was learnt only at the first match of the name.

**Fix.** The relay is identified first, by an exact match in any round of the window, and then followed by its key. A round without any confirmed report blames no relay.

**Cost.** A search reads up to twice as many results.

**Test.** `TestHistoryFollowsTheRelayThatHadTheName`, `TestBrowserBlamesNoRelayForACollectorsOutage`.
