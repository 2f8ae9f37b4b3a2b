# Open: of two dropped approvals, repeating the second withdraws the first

**Found by** an independent model, testing [the redesigned reset](../reset-after-lost-nodes.md).

**Symptom.** A restore drops two pending measurements. The operator repeats both in their order, and only the second is pending. `status` reports the first as missing.

**Cause.** Approving a file again withdraws every approval since its first one, and a dropped approval counts as that first one.

**Not chosen.** Ignoring dropped approvals. An operator who means to withdraw the other file would then get exit status 0 without an effect.

**Test.** `TestTwoDroppedApprovalsCanBothBeRepeated`, expected to fail.
