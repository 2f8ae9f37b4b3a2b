# Open: relays whose tally node is silent miss a revision

**Verdict: open**, by a model that checked the argument for a limit. A majority of the tally's nodes run and have the revision, so one request to another node separates the executions.

**Rule that would fix it** (not built). Each enrolled relay requests a status after the last time for a revision, and fails over if it gets none. That time precedes the start by at least the failover's duration.

**Found by** an independent model, testing with the simulation (seed 24000401). It has not been run on separate processes.

**How it shows.** One of three tally nodes is paused from 3.8 s before a 12 s round until 1.4 s after its start. The other two describe revision 2 meanwhile, there [for a keeper's growth](keeper-growth-causes-revision.md). Two of six relays give up the round with "revision 2 of its descriptor arrived after its start", and it is aborted for too few relays. No total is wrong.

**Cause.** A relay that has enrolled only holds a long poll, and notices a silent node after `failover.ComputeHeartbeatInterval`: half a round, at most 10 minutes. That suffices for a first descriptor, which is due a round before its start. But `listCandidates` allows a revision until two `SyncInterval`s before the start, at most 2 minutes.

**Remedy.** Each relay could probe its node after the last time for a revision, and early enough to fail over. That has not been tried. It adds a request per relay and round, and on short schedules the stall timeout of at least 3 s exceeds the remaining time. Forbidding late revisions would lose each round whose key is lost that late.

**Cost.** None, since no fix is in place.

**Test.** `TestRelaysOfASilentTallyNodeReceiveARevision`, expected to fail. With a pause that ends before the start, it includes every relay.
