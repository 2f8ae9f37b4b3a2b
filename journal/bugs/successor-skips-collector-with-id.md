# A pending successor let a reverted keeper skip the collector that knew its withdrawal

**Found by** an independent model, testing [the redesigned reset](../reset-after-lost-nodes.md).

**Symptom.** Only a leaving keeper had the ID of a withdrawal. The reverted keeper signed the withdrawn file without asking that one.

**Cause.** The answers of any one generation's collectors sufficed.

**Fix.** Before it signs a new file, a node asks the collectors of its first generation that has not ended. A successor without every endorsement serves a collector that is gone, so after one sync timeout the node signs that successor's rounds if its collectors have answered, with the files in use. A withdrawal warns unless a collector that stays has stored its ID.

**Failed attempt.** The first fix let such a successor's collectors stand in for the present ones. That opened the present generation's rounds to the withdrawn file too.

**Cost.** If a node restarts while a collector is gone, a new file waits for the successor's start. A collector that has left is not asked, so [what only it has heard](disk-image-undoes-withdrawal.md) is lost with it.

**Tests.** `TestCommittedSuccessorExcusesNoPresentCollectorFromBeingAsked` and `TestForcedSuccessorExcusesNoPresentCollectorFromBeingAsked`.
