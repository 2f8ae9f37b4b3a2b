# A reason said that a keeper did not answer, although two of its nodes did

Found by the simulation (seed 534986).

**How it showed.** All three nodes of a keeper lost their disks, and node 0 stayed down. The reason of the lost round had "keeper-1 did not answer keeper-0".

**Cause.** The nodes had lost node 0's announcement of the first split round. The observer took its absence for a round that runs on node 0 alone.

**Fix.** That inference holds only for a keeper that the round's network file lists with fewer than three nodes.

**Cost.** If addresses were added by editing that file, and node 0 failed before its announcement, the reason names the keeper only for its missing vote.

**Test.** `TestReasonDoesNotSayThatAReplicatedKeeperWithTwoNodesDidNotAnswer`.
