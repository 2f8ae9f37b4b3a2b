# A reset removed a successor with results from a returning node, which then did not start

**Found by** an independent model, testing [the reset](../reset-after-lost-nodes.md).

**Symptom.** A node had been down since before an installed successor's first round. It returned beside a restored node, lost the successor from its network file, and failed at its next start. That happened in 5 of 7 runs.

**Cause.** The node copied the reset before it had fetched any certificate. Its ledger then received one before the reload, and kept the successor. So the node saw no difference from the other collectors, and never fetched the file again.

**Fix.** Before a node copies a decision that drops a started generation, it asks that generation's collectors for a result, as `network install` does. A certificate can still arrive just after that, with any withdrawal. The node then writes the certified generations back to its file.

**Cost.** One request to each of those collectors per copied withdrawal. A node that stops within a second of that race needs `network install` before it starts.

**Tests.** `TestReturningNodeKeepsASuccessorWhoseResultItLacks`, `TestNodeRestoresACertifiedGenerationToItsNetworkFile`.
