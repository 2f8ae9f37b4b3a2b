# A tally of five or more nodes lost every round with two down

Found by two independent models, testing the tally.

**How it showed.** Three of five nodes, or 14 of 16, published nothing.

**Cause.** Every register had three replicas, and a round needs every shard.

**Fix.** A register is on the greatest odd number of nodes. A join reads all peers, or a majority that are voters. With more than three replicas the joiner need not read a proposer, so a proposer also discards the grant of a run that has been replaced. The first three replicas are the same as in v0.2.0, so open rounds continue. Under a short grace period, the deadline allows for a relay that has to pass every silent node.

**Failed attempts.** The first pacer served the oldest round first, so stuck rounds starved new ones (`TestRetriesOfStuckRoundsDoNotStarveANewOne`). Going on without the shard was rejected: it drops the confirmed reports of relays that have died, and needs agreement on where the others report.

**Cost.** None up to four nodes. Beyond, a commit goes to n - 1 peers instead of two, and waits (n - 1) / 2 times as long for its group. Every node stores all records, and the joins of a round take about n^3 small requests. The figures for 6 and 12 nodes were not measured again. A node paces its joins and preparations, to 100 requests per second with five nodes: without that, 4 of 600 simulated schedules exceeded the limit of 400 calls per second after a pause or a start.

**Test.** `TestAnyMajorityOfNodesPublishes`, `TestRestartedNodeJoinsThroughAMajorityOfVoters`, `TestDeadlineAllowsForTheFailoverFromSeveralNodes`, `TestSchedulesOfFiveNodes`.
