# A round that the collectors had lost blocked the relays' later reports

**Found by** the simulation, seed 1060600.

**Symptom.** All collectors were restored, and lost the open rounds. The relays sent no report for the following rounds until the lost ones had expired. Then they all did, and the tally, whose deadline had passed, closed before the last one.

**Cause.** A report [yields to an earlier round](later-report-precedes-earlier.md) for a sixth of the grace period. That time began anew at each node. Every node refuses a request for a round that it lacks, and the relay then turns to the next, about once per second.

**Fix.** The time begins when the report becomes due, or at the latest progress of a transfer. A change of node does not move it.

An independent model saw the same on real processes, beside rounds that waited for a third node: 5 of 16 relays were excluded. With that fix alone, a report still waited 1.5 s, and with the probes of the absent node up to the whole grace period of 4 s. One relay of 15 was excluded in one of four runs. So a report no longer yields at all to a round whose latest request was refused as unavailable. The last confirmation then came after 1.1 s, in one run.

**Cost.** A report that has already yielded does not do so again after a failover. It can also overtake an earlier one that the tally has just refused.

**Not changed.** The relay still asks each node for the lost round until its expiry, since a disk with that round can return.

**Tests.** `TestLostRoundDelaysNoLaterReportUntilItsExpiry` fails without both rules, and `TestReportDoesNotYieldToARefusedRound` without the second.
