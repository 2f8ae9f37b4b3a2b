# Of two dropped approvals, repeating the second withdrew the first

**Found by** an independent model, testing [the redesigned reset](../reset-after-lost-nodes.md).

**Symptom.** A restore dropped two pending measurements. The operator repeated both in their order, and only the second was pending. `status` reported the first as missing.

**Cause.** Approving a file again withdraws every approval since its first one, and a dropped approval counts as that first one.

**Fix.** The repetition of a dropped approval keeps that one's position among the dropped ones. So the second file does not withdraw the first, but the first still withdraws the second, and either withdraws any new file.

**Not chosen.** Ignoring dropped approvals. An operator who means to withdraw another file would then get exit status 0 without an effect.

**Test.** `TestDroppedApprovalsCanBeRepeatedInTheirOrder`. The simulation's oracle no longer takes the second repetition after an image for a withdrawal of the first. Another model planted a node that never resets, and `TestDiskImageUndoesNoWithdrawal` still failed.
