# `restore` refused a directory with the mounted key volume

**Found by** an independent model, testing the operator's tools.

**Symptom.** The runbook's first step made its second fail with "file exists".

**Cause.** The target had to be empty.

**Fix.** It may hold the backup's `round_key_directory`, which stays as it is. The error for any other entry names it.

**Cost.** None.

**Tests.** `TestRestoreAcceptsOnlyTheRoundKeyDirectoryInItsTarget`.
