# A withdrawal at a stopped or replaced node reported success

**Found by** an independent model, testing the operator's tools.

**How it showed.** `approve` withdrew a measurement at a keeper's node whose process had died, and exited with 0. The other two nodes then signed rounds with the withdrawn epsilon.

**Cause.** Siblings copy approvals by polling a running node, and the command never checked that they had.

**Fix.** After storing its entry, the command waits until each sibling that answers has it, and fails after 20 s otherwise. It names the siblings that do not answer.

**Not chosen.** Pushing the entry would let a replaced disk approve files from any address. Refusing to store it would leave no way to correct a file with which the node does not start.

Siblings that do not answer have [their own rule](withdrawal-without-quorum.md).

**Cost.** With several nodes, `approve` takes up to about 2 s longer.

**Test.** `TestApprovalThatARunningSiblingDoesNotCopyIsAnError`.
