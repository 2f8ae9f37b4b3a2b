# A keeper signed a successor for up to 0.5 s after its withdrawal

**Found by** an independent model, testing [the fix for disk images](disk-image-undoes-withdrawal.md).

**Symptom.** After the withdrawal of an installed successor had exited with 0, or after a reset had dropped it, the keeper still signed a descriptor of it. It never voted, so that round had no result.

**Cause.** Before a signature the node read its approvals from the disk, but took the generations from its last reload.

**Fix.** It also reads the network file, for a round of a successor without a certificate.

**Test.** `TestNodeSignsNoSuccessorThatIsWithdrawnOnDisk`.
