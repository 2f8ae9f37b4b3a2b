# Open: a misdated reset can drop a repeated approval

**Found by** reading the rules of [the reset](../reset-after-lost-nodes.md).

**Symptom.** A collector is restored twice from one backup, and the second reset is dated before the first. The second node learns the first reset from a stale sibling, and its operator repeats an approval. When a sibling with the original approval returns, the file is no longer approved. With ordered dates, it stays approved.

**Cause.** An entry's epoch is the greatest reset ID that its node knows, and the ID is a date. Both approvals therefore have the first reset's epoch, and the original can have the greater sequence number. The second reset drops the original, and only a file's last entry counts.

**Workaround.** Approve the file again once the sibling has returned.

**Test.** `TestMisdatedResetKeepsARepeatedApproval`, expected to fail.
