# An interrupted `restore --address` left a node at the old address

**Found by** an independent model, testing the operator's tools.

**Symptom.** After Ctrl-C the directory was complete, unmoved and unchecked, and the command could not be repeated.

**Cause.** The directory was renamed into place before the move.

**Fix.** Every step runs in the staging directory.

**Cost.** None.

**Tests.** `TestRestoredDirectoryAppearsOnlyAfterItsPreparation`.
