# Limit: a restore of every collector returns to a retired file

**Found by** an independent model, testing the operator's tools.

**Symptom.** Each collector approved a lower epsilon and backed up at once, as the runbook said. Rounds used it. After a restore of all of them, rounds used the earlier epsilon again, with a clean status.

**Cause.** Each backup had the earlier file in use, and the reset dropped the pending one. Only a later descriptor shows that a file is retired, and no collector had one.

**Proof.** In a second execution, all disks are lost just after the backups, and one operator has withdrawn the new file. The restored collectors have the same state in both. In the second, the earlier file is the only one that all approve, so refusing it stops every round, for every relay. The same holds for one restored collector whose peers all hide the later descriptors.

**Change.** The runbook takes a backup once rounds use the new file. The manual states the condition.
