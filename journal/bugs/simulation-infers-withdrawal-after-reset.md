# Two seeds report the signature of a withdrawn file after a reset

**Found by** the simulation's profile `commands`, seeds 1143903 and 1144097. Both fail before the latest fixes too.

**Symptom.** A keeper returned to an old disk, and reset itself. That dropped its pending files, among them A and then B. Its operator approved A and B again, in that order, and the keeper signed A. The check says that the second command had withdrawn A.

**Probable cause,** from the logs and by reading. The check still counts the dropped approval of B, so it takes the repetition for a rollback to B, which withdraws every later file. To the keeper both files were new, and its operator had approved A after the reset. The mistake would then be the check's.

**Not done.** The check is unchanged, so both seeds still fail, and no corrected check has confirmed that cause. No default test runs them.
