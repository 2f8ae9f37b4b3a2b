# Returning nodes that were no majority used a withdrawn file

**Found by** an independent model, testing the operator's tools.

**How it showed.** Node 0 of a collector of two nodes, or two nodes of a tally of four, were down during a withdrawal. On their return they signed a round with the withdrawn epsilon.

**Cause.** Node 0 of two signs alone, and first copied its sibling's approvals a second after its start. [The tally's confirmation](returning-tally-node-uses-withdrawn-file.md) counted only three of four nodes.

**Fix.** After its start, a node signs only the latest round's files until it has tried to copy each sibling's approvals. The tally needs a majority of all its nodes.

If node 0 of two is paused or cut off, [the withdrawal fails](withdrawal-without-quorum.md).

**Cost.** A silent sibling delays a change of files by up to one poll interval after a start.

**Test.** `TestStartedNodeAwaitsTheWithdrawalsOfItsSiblings`, `TestTallyNodeUsesNoFileThatItsSiblingsHaveWithdrawn`.
