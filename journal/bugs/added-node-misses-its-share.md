# An added node that is cut off at its first start can lack its share

**Found by** the simulation, with seed 22002170.

**How it showed.** A keeper grew to three nodes. Node 1 was cut off 6 ms after its first start, for 28 s. Node 2 stopped 0.6 s before node 1 returned, and stayed down. A round of that time was aborted with "too few nodes with the round key", although two nodes ran for 30 s before its expiry.

**Cause.** A node announces its [escrow key](key-with-two-shares.md) in its answer to a sibling's poll, which its own first poll triggers. Node 1 was cut off before that answer, so no share was sealed for it. A node without one needs both siblings. One answered poll avoids the loss.

**Why it is open.** Two attempts were dropped:

- The node polled its siblings about the open rounds, which also announces the key, without first being polled. The seed passed, but a node that is cut off sooner still lost the round. It also removes the rule by which a replaced process does not supersede its successor, although no test of the keeper failed.
- No key was created until every sibling had announced an escrow key. The seed then had no round at that time, although two nodes ran.

No rule can give the share afterwards. Nodes 0 and 1 cannot tell two executions apart. In one, node 2 is dead, and slot 1 never had a share. In the other, node 2 is cut off, and has voted with an earlier disk of slot 1, to which it had sealed a share when it created the key. A share from node 0 alone would then allow a second vote. And after a restart of node 0, its disk is the only one of the two that depends on the key, so it would have to give the whole key.

What remains to try is that `node add` creates the escrow key and stores its public half at node 0, which changes what the command stores.

**Workaround.** After `node add`, stop no node until `kalcount status` shows no problem.

**Cost.** None, since nothing has changed.

**Test.** `TestAddedNodeThatIsCutOffAtItsFirstStartObtainsItsShare`, expected to fail, scripts the faults on the keeper's harness. `TestAddedNodeThatHasAnsweredOneSiblingObtainsItsShare` is its control.
