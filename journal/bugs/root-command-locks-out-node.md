# A command run as root left files that the node could not read

Found by an independent model, testing the operator's tools.

**How it showed.** The node reported `settings_invalid`, and exited at its next start.

**Cause.** A replaced file kept its mode, but not its owner.

**Fix.** It keeps both. What root creates for a node gets the owner of its directory. Another user is refused if the owner would lose access.

**Failed attempts.** The first version let `backup` create `approved/`, under root's umask. Only a change creates it now, with mode 0755.

**Rejected designs.** Dropping to the node's user would keep root from reading its own input files.

**Cost.** None.

**Test.** `TestRootLeavesEveryFileToTheNodesUser`, which needs root, and `TestOnlyAChangeCreatesTheApprovedDirectoryAndTheNodeCanReadIt`.
