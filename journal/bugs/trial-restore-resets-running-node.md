# A command in a trial restore made the real node drop its next approval

**Found by** an independent model, testing [the fix for disk images](disk-image-undoes-withdrawal.md).

**Symptom.** An operator restored a backup only to test it, and ran `network install` there. At its next command the real node reset itself.

**Cause.** The copy published the ID of a command that the real node never had.

**Fix.** At a node that has never started, only a withdrawal publishes its ID. The node publishes the others once it runs.

**What remains.** A withdrawal in such a copy resets the real node, which is the safe reading of it.

**Test.** `TestCommandAtATrialRestoreDropsNoApprovalOfTheRealNode`.
