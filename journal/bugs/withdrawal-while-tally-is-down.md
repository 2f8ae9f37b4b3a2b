# A keeper can withdraw from a final successor while the tally is down

**Found by** an independent model, testing the fixes to successors' addresses and endorsements.

**How it showed.** All collectors endorsed a successor, and the tally was stopped before its start. A keeper installed the previous file. That succeeded, with the advice to ask the tally's operator, and no round was published from the start.

**Cause.** A keeper's installed file lacks the later endorsements, so only the tally can say that the successor is final. `checkWithdrawal` proceeds if it does not answer.

**Fix.** None. [Keeping the installed endorsements](repeated-endorse-drops-signatures.md) helps only a keeper that has installed the final file. A refusal was considered and not implemented: it would also prevent a withdrawal when the tally is gone for good.

**Cost.** No round runs from the start until the keeper installs the final file.

**Test.** `TestKeeperCannotWithdrawAFinalSuccessorWhileTheTallyIsDown`, expected to fail.
