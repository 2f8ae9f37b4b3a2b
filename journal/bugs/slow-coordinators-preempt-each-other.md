# On slow disks, two coordinators preempted each other until the expiry

**Found by** the reproduction of [another bug](join-timeout-never-grows.md), which failed in about one run of eight.

**How it showed.** Every write of the tally took 2.1 s, and one of three nodes was down. In 30 rounds, the proposal came 11 to 42 s after the deadline, with a median of 24 s. The expiry was after 40 s.

**Cause.** Node 1 took over after two poll intervals, which were 4 s, while node 0 needed up to ten writes in sequence to close the shards and store the draft and its approval. Each preemption cost a backoff and a new preparation. The consent's approval had added one more step at which they met.

**Fix.** For the proposal, a node also leaves each earlier coordinator the time of ten writes of its own disk, unless that one lacks a keeper and this one reaches all. With a fixed delay of that size, 30 rounds took 7 to 26 s, with a median of 13 s. The remaining tail had [further causes](slow-disks-delay-proposal.md).

**First attempt.** The wait applied to descriptions and votes too, and to nodes without a keeper. An independent model showed that it then lost rounds with a `publish_timeout` of 22 s, writes of 0.8 s, and node 0 cut off from a keeper.

**Wrong guess.** The join's timeout was not involved: all reports were confirmed.

**Cost.** A node with a slow disk takes over a proposal later, by at most 30 s, from a sibling that answers and makes no progress. With 0.5 s per fsync, a round takes nearly all of a `publish_timeout` of 22 s without a cut, and is still lost with one.

**Test.** `TestTakeoverOfAProposalAllowsForSlowWrites`, `TestTakeoverAwaitsNoWritesOfANodeWithoutKeepers`, `TestTakeoverOfRequestsToKeepersAwaitsNoWrites`, `TestTakeoverOfTheVotesAwaitsNoWrites`.
