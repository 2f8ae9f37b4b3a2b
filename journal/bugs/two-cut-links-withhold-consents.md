# Two cut links kept every coordinator from a quorum of consents

**Found by** an independent model, testing the promises under load.

**How it showed.** With tally node 0 cut off from node 2, node 1 cut off from keeper 0, and 15 of 20 relays running, the round expired with consents missing.

**Cause.** Only node 1 could read the consents at all three nodes, and it asked for none while keeper 0 did not answer it.

**Fix.** That wait ends once a sibling has shown the same commitment at this node. Relays are consenting by then, so it protects nothing.

**Cost.** None known.

**Test.** `TestNodeWithoutTheFirstKeeperCollectsConsentsForItsSiblings`.
