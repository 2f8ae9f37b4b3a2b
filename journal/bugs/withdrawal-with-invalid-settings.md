# A withdrawal had no effect at a node with invalid settings

**Found by** an independent model, testing the operator's tools.

**How it showed.** A keeper's network file or roster had a typo. `approve` then withdrew a measurement and exited with 0, but the keeper signed rounds with it.

**Cause.** The node loads all of its files or none, and its previous settings held the withdrawn approval. The command took a collector with invalid settings for one without siblings.

**Fix.** A node that keeps its previous settings drops the withdrawn files from them. The command finds the siblings without loading the approvals, and fails if it cannot.

**Cost.** With an unreadable network file, `approve` stores its entry and exits with 1, also at a collector of one node.

**Test.** `TestNodeThatKeepsItsPreviousSettingsAppliesAWithdrawal`, `TestApprovalThatARunningSiblingDoesNotCopyIsAnError`.
