# A failed `node add` did not say that it had changed the membership

Found by an independent model, reading the operator's commands.

**How it showed.** If the last sync or the rename of the new directory failed, the error named only that. The collector listed a node that had no directory.

**Cause.** The membership is installed before the directory gets its name, so that no directory exists for a slot that is not in force.

**Fix.** The error names the new list of nodes, and says to repeat the command, which keeps the slot. Undoing is not possible, since a running node may have passed the record on.

**Cost.** None.

**Test.** `TestFailedNodeAdditionNamesTheMembershipThatItHasChanged`.
