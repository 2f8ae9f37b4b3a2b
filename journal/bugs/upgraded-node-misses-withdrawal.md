# A node that was down across the upgrade missed a withdrawal

Found by the model that wrote [the approval log](withdrawn-approval-is-used.md), reading its migration.

**How it showed.** Under v0.2.0, a node approved a file and stopped. Its siblings withdrew the file and approved another. After the upgrade the node copied only the last of these, and kept the withdrawn file.

**Cause.** The sequence numbers of v0.2.0 differ between nodes, so only the latest such approval, which the revision dates, was copied.

**Fix.** Each of those files gets a version from its digest and the digests before it. Lists that start alike merge into the longer one, and the revision, a clock reading, is not used.
Lists that differ stay side by side, and a file that either has withdrawn is withdrawn. Every command of this release follows them all.
The compare-and-swap log at first lost that last rule, and the model test had been changed to omit it. With the rule back in the model, 5 of 200 schedules failed: a command that repeated a file which its node had missed withdrew nothing. `Merge` now marks it as a repetition.

**Cost.** None. No file is rewritten.

**Test.** `TestNodeThatWasDownAcrossTheUpgradeLearnsAnEarlierWithdrawal`, `TestRandomCommandsReviveNoApproval`.
