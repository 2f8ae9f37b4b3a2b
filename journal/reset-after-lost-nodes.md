# One rule for the withdrawals that a lost node had stored

**Problem.** A withdrawal exits with 0 once the nodes that lack it cannot sign a round. A node from `restore` or `node replace` takes a slot without that slot's memory, so it and a node that missed the withdrawal can be a majority. Three patches had covered cases of the restore: a bit per uncopied slot, a local time of the restore, and an endorsement that was removed under the backup's version. Independent models found seven more faults in them, and `node replace` had no rule at all.

**Rule.** The command first copies from the siblings. If the nodes that it has read suffice to sign a round, one of them has each withdrawal, and nothing is dropped. Otherwise it performs a *reset*: it withdraws whatever the collector could still withdraw. Like any withdrawal, a reset prevails over each decision that was made without knowing it.

| Decision | Form of the reset |
|---|---|
| Approvals | An ID in a set that is copied with the log. When two nodes merge, a reset that one lacks marks the entries that only that one has. A marked entry never replaces a file in use. |
| Endorsement, and an installed successor that `network install` would still drop | A decision with a writer of its own in the version vector. It is concurrent with all that it does not include, and the merge keeps only what both have. It changes no address. |
| Followed rosters | One that was signed before the reset waits for a person. Until a person approves a roster, [the roster in use limits them too](bugs/restore-returns-to-old-baseline.md). |

By induction, each slot that has stored a withdrawal has it or a later reset. No clock orders anything but the date of a signed roster. For that, a reset takes the latest clock of the nodes that answer, since a new machine's may be behind: `TestRestoreWithAClockThatIsBehindFollowsNoEarlierRoster`.

**Options** (all by reading; only the chosen one was built).

- *Suspend instead of drop*, until the silent node answers. The suspension is needed in any case: a stopped node with a withdrawal and one without look alike. Resuming would save one command after two faults, but needs a third state per entry, since new approvals must count meanwhile.
- *Decide at the new node's first start.* That also covers a directory that is used long after its creation. But nodes that start in turn would reset each other's decisions, and no command would name what is dropped.
- *The reset as an entry of the log.* An old backup gives it a low sequence number, and the merge discards entries that are 256 behind.
- *Reset only the new directory.* An approval between the command and the node's start would be dropped. So the source is reset, and then copied.

**Failed attempt.** Each replacement after a restore first performed another reset, since most nodes were still silent. That dropped an approval which the operator had just repeated. A node now remembers the slots that have not answered since its reset. They know no later decision, so a replacement that reads all the others needs no reset.

**Wrong guess.** It seemed enough to mark the pending entries. `Log.Advance` can make others pending: [an approval of the file in use](bugs/restore-revives-file-of-a-withdrawal.md), and a stale sibling's entry on the previous base. All are marked now.

**Cost.** With a second node down, `node replace` drops the pending decisions, and names them. A restore beside two running nodes no longer drops any. A reset drops an installed successor without endorsements and results, which a restore used to keep. Each reset adds about 30 bytes to the records for good.

**What remains.** A disk image, or a directory from either command that is started only after its slot has run elsewhere again, is [an old disk](bugs/disk-image-undoes-withdrawal.md): no node can tell that it has lost anything. Before a collector's first round, `node add` performs no reset, because the nodes that its entry lists are yet to be created. An operator who approves at a restored node, and withdraws at a majority that this node has never reached, loses the withdrawal with that majority.
