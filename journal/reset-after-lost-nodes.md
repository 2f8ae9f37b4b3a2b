# One rule for the withdrawals that a lost disk had stored

**Problem.** A withdrawal exits with 0 once the nodes that lack it cannot sign a round. A node from `restore` or `node replace` takes a slot without that slot's memory, and so does a disk image. It and a node that missed the withdrawal can be a majority.

**Rule.** A *reset* withdraws whatever the collector could still withdraw, and prevails over each decision that was made without knowing it. A node performs one when a command may be lost:

1. `restore` or `node replace` cannot read nodes that suffice to sign a round.
2. Another collector stores the signed ID of a command that a majority of this collector's nodes lacks.

| Decision | Form of the reset |
|---|---|
| Approvals | An ID in a set that is copied with the log. An entry's *epoch* is the size of its node's set. A merged set contains that one, so a lower epoch means exactly that the entry missed a reset. Such an entry never replaces a file in use. |
| Endorsement, and an installed successor that `network install` would still drop | A decision with a writer of its own in the version vector. It is concurrent with all that it does not include, and the merge keeps only what both have. It changes no address. |
| Followed rosters | None is followed until an `approve` of a roster in the present epoch. |

By induction, each slot that has stored a withdrawal has it or a later reset. No clock orders a reset.

**Command IDs.** Each of a node's three records lists the IDs of the commands and edits that it includes. Once a majority has an ID, the command sends it to the other collectors' nodes, which keep the last 32. A running node repeats that for each new process of theirs, and their answer lists what they keep. After its start, a node signs no new file and no first round of a successor until every other collector has answered. The tally's `endorse` also compares a keeper's IDs with the stored ones.

**The first design** dated each reset. It skipped the reset of a replacement if the unread slots had been silent since the last one, and went on following rosters within limits from two references. Each of the three saved one command, and each was a bug: [dates](bugs/misdated-reset-drops-approval.md), [silent slots](bugs/unreached-majority-loses-withdrawal.md), [limits](bugs/reset-widens-roster-limits.md). All are deleted.

**Options** (by reading; only the chosen ones were built).

- *The whole signed log at the other collectors*, merged like a sibling's. No reset would be needed, but a thief of one disk could then add approvals. An ID can only take away.
- *A count instead of IDs.* A command at the reverted node repeats the lost count, and hides the loss.
- *Unsigned IDs.* A collector could cause resets, and so drop the successor that removes it.
- *Publishing an ID before a majority has it.* The loss of that one node would then reset the other two.
- *A keeper waits only for the tally*, since a descriptor needs no other link. That was built first, and [trusted the tally](bugs/image-signs-before-keeper-answers.md).
- *Hiding the pending files from the start of the wait.* A network that restarts would describe a round with the old file first. Never hiding them [stopped rounds](bugs/one-way-link-stops-rounds.md), so a node does after one sync timeout.
- *Suspend instead of drop*, until the silent node answers. That needs a third state per entry, since new approvals must count meanwhile.
- *The reset as an entry of the log.* An old backup gives it a low sequence number, and the merge discards entries that are 256 behind.
- *Reset only the new directory.* An approval between the command and the node's start would be dropped. So the source is reset, and then copied.

**Wrong guess.** It seemed enough to mark the pending entries. `Log.Advance` can make others pending: [an approval of the file in use](bugs/restore-revives-file-of-a-withdrawal.md), and a stale sibling's entry on the previous base. All are marked.

**Cost.**

- After a restore of a collector of three nodes, the first `node replace` drops what the operator has repeated. The runbook repeats decisions last.
- After each reset, a collector that follows rosters needs one `approve`, and the network keeps its roster until then.
- A restore cannot take over the IDs of a collector that does not answer. If only that one has an ID, the node [resets again](bugs/returning-collector-causes-second-reset.md) at its return.
- A node that has not reached every other collector since its start keeps the network on the files in use. A successor without every endorsement waits for it.
- An image drops what is pending even if the lost command was no withdrawal.
- A command waits up to 3 s longer beside a silent collector. Each adds 9 bytes to a record for good, and each reset about 30.

**What remains.** An image undoes a withdrawal [of which no honest collector has heard](bugs/disk-image-undoes-withdrawal.md). Before a collector's first round, a reset keeps its first file, and `node add` performs none, because the nodes that its entry lists are yet to be created.
