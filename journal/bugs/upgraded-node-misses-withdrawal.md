# A node that was down across the upgrade missed a withdrawal

Found by the model that wrote [the approval log](withdrawn-approval-is-used.md), reading its migration.

**How it showed.** Under v0.2.0, a node approved a file and stopped. Its siblings withdrew the file and approved another. After the upgrade the node copied only the last of these, and kept the withdrawn file.

**Cause.** The sequence numbers of v0.2.0 differ between nodes, so only the latest such approval, which the revision dates, was copied.

**Fix.** Each of those files gets a version from its digest and the digests before it. Lists that start alike merge into the longer one, and the revision, a clock reading, is not used.
Lists that differ stay side by side, and a file that either has withdrawn is withdrawn. Every command of this release follows them all.

**Cost.** None. No file is rewritten.

**Test.** `TestNodeThatWasDownAcrossTheUpgradeLearnsAnEarlierWithdrawal`, `TestRandomCommandsReviveNoApproval`.
