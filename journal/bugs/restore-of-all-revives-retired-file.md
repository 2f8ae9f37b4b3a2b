# Open in part: a restore of every collector returns to a retired file

**Found by** an independent model, testing the operator's tools.

**Symptom.** Each collector approved a lower epsilon and backed up at once, as the runbook said. Rounds used it. After a restore of all of them, rounds used the earlier epsilon again, with a clean status.

**Cause.** Each backup had the earlier file in use, and the reset dropped the pending one. Only a later descriptor shows that a file is retired, and no collector had one.

**Fix.** A dropped approval shows that the file in use may be retired. A node then signs that file only if its own state directory, or those of most nodes of another collector, are older than the time at which the next descriptor was due, and so would have it. Otherwise `status` asks for an approval of either file. The polls had that age already, so the protocol is unchanged. The next result ends the doubt for good.

**First version.** Another model found two faults. Any one old node sufficed, also a sibling that had been stopped throughout. And an approval that was dropped months before still stopped the rounds after a later loss of every disk.

**Cost.** After the loss of every collector's disk, no round runs until the operators act, if a backup had a pending approval.

**What remains.** No backup has the approval, or the other collectors hide the later descriptors, or one of them returns to a disk image, which looks like a restart. The restored nodes then have the same state as after a loss that follows their backups at once, and the earlier file is the only one that all approve.

**Wrong guess.** This was first held to be a proven limit. A model that checked it objected that relays which hold a later descriptor can tell the executions apart. But collectors cannot learn a version from a relay without a new message, so a relay that refused lower versions would lose every round.

**Failed attempt.** [The same wait after every restore of all collectors](../experiments/restore-of-all-waits-for-approval.patch) ends the test's violation. But the released runbook then ends without rounds although nothing has changed, and so does the restore of v0.4.0's backups in `upgrade_network.py`.

**Workaround.** Back up once rounds use the new file, as the runbook says. After a restore of every collector, approve the present files again.

**Tests.** `TestRestoreOfEveryCollectorWithAPendingApprovalWaitsForAPerson`, `TestOneStaleNodeDoesNotConfirmTheFileInUseAfterARestore` and `TestApprovalThatWasDroppedBeforeTheBackupsStopsNoRound`. `TestRestoreOfEveryCollectorRevivesNoRetiredFile` is expected to fail.
