# A new collector's backup succeeded during its catch-up

**Found by** an independent model, testing the operator's tools.

**Symptom.** `backup` exited with 0 while `status` reported `catching_up`.

**Cause.** A node without any round was taken for that of a new network, and a list of rounds counted as complete whatever its unknown periods.

**Fix.** The command fails, after writing the rest, while the node reports `catching_up`. Only a first generation without rounds is exempt.

**Cost.** None.

**Tests.** `TestBackupOfANewCollectorFailsDuringItsCatchUp`.
