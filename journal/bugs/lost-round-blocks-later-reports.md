# A round that the collectors had lost blocked the relays' later reports

**Found by** the simulation, seed 1060600.

**Symptom.** All collectors were restored, and lost the open rounds. The relays sent no report for the following rounds until the lost ones had expired. Then they all did, and the tally, whose deadline had passed, closed before the last one.

**Cause.** A report [yields to an earlier round](later-report-precedes-earlier.md) for a sixth of the grace period. That time began anew at each node. Every node refuses a request for a round that it lacks, and the relay then turns to the next, about once per second.

**Fix.** The time begins when the report becomes due, or at the latest progress of a transfer. A change of node does not move it.

**Cost.** A report that has already yielded does not do so again after a failover.

**Not changed.** The relay still asks each node for the lost round until its expiry, since a disk with that round can return.

**Test.** `TestLostRoundDelaysNoLaterReportUntilItsExpiry` fails without the fix.
