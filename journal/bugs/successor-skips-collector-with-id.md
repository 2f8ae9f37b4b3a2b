# Open in part: a pending successor let a reverted keeper skip the collector that knew its withdrawal

**Found by** an independent model, testing [the redesigned reset](../reset-after-lost-nodes.md).

**Symptom.** Only a leaving keeper had the ID of a withdrawal. The reverted keeper signed the withdrawn file without asking that one.

**Cause.** The answers of any one generation's collectors sufficed.

**Fix.** The node asks the collectors of its first generation that has not ended. Only a successor without every endorsement stands in for that one, since it serves a collector that is gone. Such a successor still has the gap.

**Test.** `TestCommittedSuccessorExcusesNoPresentCollectorFromBeingAsked`. `TestForcedSuccessorExcusesNoPresentCollectorFromBeingAsked` is expected to fail.
