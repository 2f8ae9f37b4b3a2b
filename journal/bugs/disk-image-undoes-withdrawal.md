# Open in part: a disk image undoes a withdrawal

**Found by** reading, while [the reset](../reset-after-lost-nodes.md) was designed.

**Symptom.** A collector's only node returned to an image of its disk, not through `restore`. It approved what was pending in the image, although its operator had withdrawn that since. With three nodes, the same took one image and a sibling that had missed the withdrawal. A directory from `restore` or `node replace` is such an image if its slot runs elsewhere again before its first start.

**Cause.** The node could not tell an image from a restart, so it performed no reset.

**Fix.** The other collectors store the signed IDs of its commands. The node signs no change until it has asked them, and resets if it lacks one. That covers approvals, edits, endorsements and installations.

**What remains.** The withdrawal is undone if no collector that answers the reverted node tells it of the ID. Either none has received it, because the command and the node reached none before the revert, or those that have are dishonest or have lost their disks. Two executions then leave every party in the same state:

1. The operator approves a file, stops the node, takes an image, and starts the node.
2. The operator also withdraws the file after the image, and returns to the image before the start.

So the only rule that ends it is a reset at every start. Each restart of a single node would then lose approvals that were confirmed as stored, and would stop the followed roster of the whole network until a person acts. With a revert of the memory too, even that rule fails. The brief does not forbid such resets, so this is a trade-off and no proven limit. A model that did not write this agrees. Nor would they exclude a relay, since rounds go on with the files in use.

**Wrong guess.** The whole bug was first held to be a proven limit.

**Workaround.** Repeat the withdrawals after a return to an image. The command says when no other collector has answered.

**Tests.** `TestDiskImageUndoesNoWithdrawal` fails without the wait, without the reset, and without the repetition for a new process. Also `TestDiskImageUndoesNoWithdrawalOfAnEndorsement`, `TestPendingApprovalOutlivesARestartAndAStaleNode`, `TestKeeperThatReturnsToAnImageDropsWhatItHasWithdrawn`, and the simulation's `commands` profile, which excused every image before. `TestDiskImageUndoesNoWithdrawalOfWhichNobodyHasHeard` is expected to fail.
