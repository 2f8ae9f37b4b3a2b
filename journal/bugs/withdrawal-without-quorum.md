# A withdrawal that reached no signing node reported success

**Found by** a model, reviewing the fix of [a withdrawal at a stopped node](withdrawal-at-stopped-node.md).

**How it showed.** With node 0 of two paused or cut off, or two nodes of three, `approve` at the remaining node withdrew a file and exited with 0. The others could still sign it. `network install` and `network endorse` waited for no sibling, so they succeeded at a replaced node, from which nobody copies.

**Cause.** The commands confirmed a change without a write quorum.

**Fix.** All three share one wait. It fails if a sibling that answers does not copy the change, or if those that do not answer can sign a round: node 0 of two, or a majority of three or more. So every set of nodes that signs includes one with each confirmed change. [One case stays open](withdrawal-before-first-start.md).

**Not chosen.** Node 0 of two could ask node 1 before it signs a new file. Rounds would then stop at a change of files while node 1 is down, or added and not yet started.

**Cost.** The commands exit with 1 while most nodes are stopped, as during an upgrade, although the change is stored. With several nodes the `network` commands take up to about 2 s longer.

**Test.** `TestCommandFailsIfTheUnreachableNodesCanSignARound`, `TestNetworkFileThatARunningSiblingDoesNotCopyIsAnError`.
