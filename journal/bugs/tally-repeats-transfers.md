# The tally's nodes repeated transfers that a slow link was still carrying

**Found by** a model, in traces of every call of the [sweep](../link-sweep.md)'s slowest row and of the promise check, and in the simulation. No total was wrong.

| Repetition | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| After a restart, a node sent every open descriptor to every keeper, beside its handshakes. | An inventory that no poll had brought yet counted as empty. | It waits for the keeper's first answer. | `TestRestartedTallySendsNoDescriptorThatAKeeperHolds` |
| A node described a round whose descriptor it was fetching. | The takeover's delay ended during the fetch. | It waits for the fetch, until half of the enroll window has passed. | `TestFullLinksDelayATakeover`, which had passed with 5 of 12 seeds, and now runs four |
| A node that returned during a closing asked all nine nodes of the keepers for the proposal once a second. That took over 1 MB, and it served the result over 10 s late (promise seed 7315). | The recovery of an earlier run's proposal awaited no answer, and each answer after the vote had the proposal as evidence too. | One request per node runs at a time, and none once keeper 0 has announced a vote. | `TestTallyAwaitsTheLatestProposalBeforeItAsksAgain`, `TestTallyLeavesAProposalWithAVoteToTheLedgersFetch` |
| After a slow first vote, all three nodes sent every later request of the closing. | A node that had taken over never yielded. | If its own requests take a second or more, it leaves each step to an earlier node that is closing and reaches every keeper, for twice its longest request. | `TestNodesThatHaveTakenOverYieldOnASlowKeepersLink` |

The node's own requests tell a keeper's slow link, which all nodes share, from that of the earlier node, which a takeover avoids. With keepers at 5 KB/s and sums of 64 KB, three nodes close a round in 68 s instead of 88, and a single node in 54.

**Cost.** If the earlier node hangs while it answers polls, each step after a slow request waits, for at most a quarter of the time until the expiry. So near an expiry the nodes [still repeat each other](slow-links-delay-results.md).
