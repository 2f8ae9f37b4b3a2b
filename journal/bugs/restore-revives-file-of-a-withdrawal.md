# A restore turned a withdrawal into an approval of a retired file

**Found by** an independent model, testing the operator's tools, and by reading.

**Symptom.** A keeper approved B, withdrew it by approving A again, and was backed up. Later, rounds used B. After a restore it approved A, and with three such restores rounds returned to A's epsilon of 8.

**Cause.** The restore marked only pending entries, and A was in use. Once the node learned of B, `Log.Advance` took A's second entry for a withdrawal that had come too late, which is a request to return to A.

**Fix.** A [reset](../reset-after-lost-nodes.md) marks every entry, and a marked one never replaces a file in use.

**Cost.** None beyond the reset's.

**Tests.** `TestRestoreTurnsNoWithdrawalIntoAnApproval`, `TestResetDropsAnApprovalThatAStaleSiblingHasOnAnEarlierBase`.
