# Nodes lastingly disagreed on whether a round was `aborted` or `unknown`

**Found by** an independent model, testing the collectors.

**Symptom.** The tally and two nodes of each keeper were down at a round's end. Three rounds after the expiry, two nodes listed the round as `aborted`, and five as `unknown`.

**Cause.** Each node of a keeper can sign its abort vote, which is unwitnessed if that process has started since the round's end. An inventory had one bit per keeper, and every node kept the first vote that it saw.

**Fix.** A witnessed vote replaces an unwitnessed one of its keeper, and the inventory shows which a node holds. Two votes can still differ in their cause, so nodes can give different reasons, each of which is signed and true.

**Cost.** One field of an inventory.

**Test.** `TestNodesAgreeThatARoundIsAbortedIfOneVoteIsWitnessed`.
