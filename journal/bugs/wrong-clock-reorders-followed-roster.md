# A followed roster overrode a person's later approval

Found by an independent model, testing the operator's tools.

**How it showed.** With the signer's clock ahead, or the operator's behind, the node approved a rejected roster again.

**Cause.** The two clocks were compared.

**Fix.** A person's approval follows every roster before it in the log, and any roster dated ahead that the node had already seen.

**Cost.** A roster that is dated ahead, and that the node first sees after the approval, counts as later. It stays within the limits.

**Test.** `TestRosterDatedAheadDoesNotUndoAPersonsLaterApproval`, `TestWithdrawalWithAClockBehindIsNotUndoneByTheSameRoster`.
