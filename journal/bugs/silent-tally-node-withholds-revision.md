# Relays whose tally node is silent miss a revision

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits) after the last probe**, checked by a model that did not write the proof. Until that probe a relay could tell, and afterwards it cannot. Completing no revision after the first probe would remove the case, but would lose the whole round where this loses one node's relays. The proof requires some last probe; its time is a choice for load.

**Found by** an independent model, testing with the simulation (seed 24000401). It has not been run on separate processes.

**How it shows.** One of three tally nodes is paused from 3.8 s before a 12 s round until 1.4 s after its start. The other two describe revision 2 meanwhile, there [for a keeper's growth](keeper-growth-causes-revision.md). Two of six relays give up the round with "revision 2 of its descriptor arrived after its start", and it is aborted for too few relays. No total is wrong.

**Cause.** A relay that has enrolled only holds a long poll, and notices a silent node after `failover.ComputeHeartbeatInterval`: half a round, at most 10 minutes. That suffices for a first descriptor, which is due a round before its start. But `listCandidates` allows a revision until two `SyncInterval`s before the start, at most 2 minutes.

**Fix.** With a tally of several nodes, each relay probes its node once after the last time for a revision, between 90 and 30 s before the start of a daily round and at least 1.5 s before any, and turns to another node if that one is silent. Forbidding late revisions would lose each round whose key is lost that late.

**What remains.** A node that goes silent after that probe can still withhold a revision that is completed later. Some probe is the last, and a later one leaves no time to change the node.

**Cost.** One request per relay and round.

**Test.** `TestRelaysOfAnUnresponsiveTallyNodeReceiveARevision`, `TestAnswersPostponeTheHeartbeat`.
