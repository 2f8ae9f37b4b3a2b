# A withdrawal before a node's first start succeeds without its siblings

> Fixed by [approvals as a compare-and-swap](../approval-compare-and-swap.md), which replace the mechanism below. A withdrawal is stored, and exits with 1 without a majority. `TestWithdrawalBeforeTheFirstStartReachesTheSigningNodeOrFails` asserts it.

**Found by** a model, fixing [withdrawals without a quorum](withdrawal-without-quorum.md).

**How it showed.** A stopped node with a new state directory reaches no sibling. `approve` withdraws a file there, names the siblings that do not answer, and exits with 0. If those run behind a partition, they can sign the withdrawn file.

**Cause.** The commands need no quorum at a stopped node that has had no round since `init` or `restore`.

**Why it is open.** The set-up with several addresses and the restore of a collector run the same commands in that state, before the siblings exist. A sibling that does not exist and one that is cut off give the same errors. Requiring the quorum would fail both procedures every time. Starting the nodes first would let a restored collector sign a file whose withdrawal its backup lacks.

**Workaround.** Withdraw at a running node.

**Cost.** None, since nothing has changed.

**Test.** `TestWithdrawalBeforeTheFirstStartReachesTheSigningNodeOrFails`, expected to fail.
