# Open: a restore of every collector returns to a retired file

**Found by** an independent model, testing the operator's tools.

**Symptom.** Each collector approved a lower epsilon and backed up at once, as the runbook said. Rounds used it. After a restore of all of them, rounds used the earlier epsilon again, with a clean status.

**Cause.** Each backup had the earlier file in use, and the reset dropped the pending one. Only a later descriptor shows that a file is retired, and no collector had one.

**Why the collectors cannot fix it.** In a second execution, all disks are lost just after the backups, and one operator has withdrawn the new file. The restored collectors have the same state in both. In the second, the earlier file is the only one that all approve, so refusing it stops every round, for every relay. The same holds for one restored collector whose peers all hide the later descriptors.

**Wrong guess.** This was first held to be a proven limit. A model that checked it objected that relays which hold a later descriptor can tell the executions apart.

**Rule that would fix it** (not built). A relay refuses a descriptor with a lower version than one that it has held. Collectors would then need a way to learn that version from relays, or every round would be lost.

**Failed attempts.** [A node signed the file in use](../experiments/restore-of-all-waits-for-approval.patch) only if no approval was dropped, or if some collector's state directory was older than the time at which the next descriptor was due. Otherwise rounds waited for an approval. That ended the finder's case without a change of the protocol, and was reverted:

- It stopped the rounds after a restore of all collectors from backups of v0.1.0 or v0.2.0, in `upgrade_network.py`.
- An approval that was dropped long before stopped them too, which took a second rule.
- Another model still got the retired file through a disk image, a stopped node of the tally, a paused node of a keeper, and backups from before the first round. The age of a directory does not show that its node has run.

The same wait after every restore of all collectors ends the test's violation. But the released runbook then ends without rounds although nothing has changed, and so does the restore of v0.4.0's backups.

**Workaround.** Back up once rounds use the new file, as the runbook now says. After a restore of every collector, approve the present files again.

**Test.** `TestRestoreOfEveryCollectorRevivesNoRetiredFile`, expected to fail.
