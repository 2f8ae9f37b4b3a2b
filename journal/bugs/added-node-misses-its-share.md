# An added node that is cut off at its first start can lack its share

**Found by** the simulation, with seed 22002170.

**How it showed.** A keeper grew to three nodes. Node 1 was cut off 6 ms after its first start, for 28 s. Node 2 stopped 0.6 s before node 1 returned, and stayed down. A round of that time was aborted with "too few nodes with the round key", although two nodes ran for 30 s before its expiry.

**Cause.** A node announces its [escrow key](key-with-two-shares.md) in its answer to a sibling's poll, which its own first poll triggers. Node 1 was cut off before that answer, so no share was sealed for it. A node without one needs both siblings. One answered poll avoids the loss.

**What failed.** Two attempts were dropped:

- The node polled its siblings about the open rounds, which also announces the key, without first being polled. The seed passed, but a node that is cut off sooner still lost the round. It also removes the rule by which a replaced process does not supersede its successor, although no test of the keeper failed.
- No key was created until every sibling had announced an escrow key. The seed then had no round at that time, although two nodes ran.

Once node 0 has restarted, no rule can give the share. Its own share is then all that nodes 0 and 1 have of the key, so a rule that completed the key would give it to one disk.

While node 0 has the whole key in memory, as in the test, where it creates the key, a fix may exist. This file once denied that, with an execution in which node 2 had sealed a share to an earlier disk of slot 1. An independent model, reviewing it, showed that node 0 recognizes that execution: every holder stores the escrow, and `Escrow.Shares[1]` is nil only if no share was sealed.

Two further fixes were not built:

- A holder seals the missing share late. A nil entry alone does not allow that, since an earlier disk of slot 1 may have obtained the share from both siblings and voted with node 2. The late share would also be in one holder's escrow only, so the other could seal the same slot to another disk, and two pairs could vote. The rule needs a single sealer that knows that the slot has never had a share, and a new [search of the states](key-with-two-shares.md), whose model seals shares only when the key is created.
- `node add` creates the escrow key and stores its public half at node 0, which changes what the command stores. That also covers the restart, and was the design. But the command runs on node 0's host, whose disk would then have held its own share, the sealed one and the secret that opens it: the whole key.

**Fix.** Node 0 goes on with whole keys until both added nodes have announced an escrow key. To the other rules, that is a node 0 that learns of the growth later, so the search of the states is unchanged.

**Cost.** While an added node has never answered, new rounds need node 0, and its disk has their whole key, as before the growth.

**Test.** `TestAddedNodeThatIsCutOffAtItsFirstStartCostsNoRound`, `TestAddedNodeThatHasAnsweredOneSiblingObtainsItsShare`.
