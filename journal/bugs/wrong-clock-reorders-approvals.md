# An approval with a fast clock at a stopped node overrides a later withdrawal (partly open)

Found by an independent model, testing the operator's tools.

**How it showed.** The node returned, and its siblings copied the approval as the latest. Rounds used the withdrawn epsilon.

**Cause.** Only clocks order the commands of nodes that have not heard from each other.

**Fix.** A node that learns of a withdrawal while its latest approval is dated in the future repeats the withdrawal.

**Still open** if the node returns after that date. Execution 1: node 2 approves at 12:00 with a clock that reads 13:00, and node 0 withdraws at 12:30. Execution 2: node 0 repeats the previous file at 12:30, and node 2 approves at 13:00. At 14:00 the nodes have the same files in both, and the right outcomes differ.

**Rejected designs.** Letting every concurrent withdrawal prevail would drop the later, confirmed approval of execution 2, which takes one fault and not two.

**Cost.** None.

**Test.** `TestWithdrawalPrevailsOverAnApprovalFromTheFuture`; expected to fail: `TestWithdrawalPrevailsOverAnApprovalWhoseWrongDateHasPassed`.
