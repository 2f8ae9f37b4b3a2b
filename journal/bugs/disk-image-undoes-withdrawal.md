# Open: a disk image undoes a withdrawal

**Found by** reading, while [the reset](../reset-after-lost-nodes.md) was designed.

**Symptom.** A collector's only node returns to an image of its disk, not through `restore`. It approves what was pending in the image, although its operator has withdrawn that since. With three nodes, the same takes one image and a sibling that has missed the withdrawal. A directory from `restore` or `node replace` is such an image if its slot runs elsewhere again before its first start.

**Cause.** The node cannot tell an image from a restart, so it performs no reset.

**Wrong guess.** This was first held to be a proven limit. A model that checked the proof accepted it only for a revert of the memory too, since the brief allows a reset at every start.

**Rules that would fix it** (not built).

- A reset at each start that reads no majority. Every restart of a single node would then drop its pending approvals, and each would hold back the next followed roster.
- A signed count of the collector's decisions at the other collectors, as for [block lists](restore-loses-unpublished-block.md). A withdrawal would have to wait for them, and must not be refused. It also holds only against honest ones.

**Workaround.** Repeat the withdrawals after a return to an image.

**Test.** `TestDiskImageUndoesNoWithdrawal`, expected to fail.
