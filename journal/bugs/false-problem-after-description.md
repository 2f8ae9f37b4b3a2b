# A node reported a false problem just after a round was described

**Found by** the wide promise check, in 2 of 468 scenarios. All their rounds were published exactly.

**How it showed.** In `nodes_wiped_in_vote`, before any fault, a keeper's node reported `redundancy_lost` 0.2 s after a description. In `nodes_killed_in_enrollment`, a tally's node reported `round_key_lost` 0.4 s after one, while one node of each keeper was returning. Each showed in one sample.

**Cause.** A description awaits two nodes of each keeper, and both reports judged the third at once. The keeper reported it as not joined while it was still storing its share. The tally took the keys from all of a keeper's nodes, but their age from the node that it had asked last. If that was the third, and the two holders' statuses preceded the key, the key looked lost, which also starts a needless revision. Both causes are reproduced on the harnesses; the two samples do not prove them.

**Fix.** A keeper's status is as old as the oldest that it combines, and shows no loss while the polls of most nodes are pending. A keeper's node has one poll timeout to join a new round. It has none once the enroll window is open, or if any node has just started or returned, so a clean `status` after a replacement still allows the next.

**Cost.** A node that stops answering can delay the detection of a lost key by one poll timeout, as one that held the key already did. A node that fails to join is reported one poll timeout later, before any relay enrolls.

**Test.** `TestKeeperStatusIsAsOldAsThatOfItsOldestReachableNode`, `TestKeeperStatusIsNotSettledWhileMostFirstPollsArePending`, `TestJoiningANewRoundIsAProblemOnlyAfterARestart`. `TestNodeThatDoesNotJoinANewRoundIsReportedAfterTheTimeout` checks the bound.
