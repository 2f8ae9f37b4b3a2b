# A cut-off node denied published rounds

**Found by** an independent model, testing the roster commands and the results site.

**Symptom.** It answered 404 and "the round never started" for six published rounds. `roster prune --url` at such a node removed a healthy relay by old results.

**Cause.** A node that had caught up once was authoritative for ever.

**Fix.** It must also be current with enough other collectors, unless no round can start without it or a sibling with which it is current. A round with every vote needs nobody's further consent, so 404 for it needs the other collectors too. Otherwise the answer is 503.

[Two cases](cut-off-collector-denies-result.md) were fixed later.

**Not chosen, or failed.** Requiring the other collectors always would hide the list in exactly the outages that it explains.

**Cost.** A replicated collector's last node lists no rounds while most other collectors are unreachable too.

**Test.** `TestCutOffNodeDeniesNoPublishedRound`, `TestOnlyNodeOfACollectorListsItsRoundsWhileTheOthersAreDown`.
