# A misdated reset could drop a repeated approval, or block signed rosters

**Found by** reading the rules of [the reset](../reset-after-lost-nodes.md).

**Symptom.** A collector is restored twice from one backup, and the second reset is dated before the first. The second node learns the first reset from a stale sibling, and its operator repeats an approval. When a sibling with the original approval returns, the file is no longer approved. With ordered dates, it stays approved.

**Cause.** An entry's epoch is the greatest reset ID that its node knows, and the ID is a date. Both approvals therefore have the first reset's epoch, and the original can have the greater sequence number. The second reset drops the original, and only a file's last entry counts.

**A second symptom**, found by an independent model testing the operator's tools: any one collector's clock that was a month ahead during a restore blocked signed rosters for that month. The reset took the latest clock, and the next approval inherited its date.

**Fix.** A reset has no date. An entry's epoch is the number of resets that its node knew. An approval after a reset is dated by the median of the collectors' clocks.

**Tests.** `TestMisdatedResetKeepsARepeatedApproval`, which was expected to fail, and `TestRestoreWithAClockThatIsAheadBlocksNoRosterAfterAnApproval`.
