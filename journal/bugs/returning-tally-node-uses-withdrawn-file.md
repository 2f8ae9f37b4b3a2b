# A returning tally node described a round with a withdrawn file

**Found by** an independent model, testing the operator's tools.

**How it showed.** Node 0 of the tally was down during a withdrawal, and returned just before a descriptor was due. The round had the withdrawn epsilon.

**Cause.** A keeper's draft needs the approvals of two nodes. The tally's node went by its own, and copies its siblings' only a second after its start.

**Fix.** Before a node drafts a round with a file that is not in use, it asks its siblings, and needs a majority that approves it. A fresh request also covers a pause or a partition. After a refusal the node tries again with what it has copied meanwhile, or a sibling takes over.

**Cost.** One more exchange between the tally's nodes per change of files.

**Test.** `TestTallyNodeUsesNoFileThatItsSiblingsHaveWithdrawn`.
