# `restore --sibling` refused the true addresses after a move

**Found by** an independent model, testing the operator's tools.

**Symptom.** After its backup a keeper grew, and a successor moved its nodes. The restore refused their addresses, and advised a new key.

**Cause.** It resolved the other collectors' records against the backup's generations, in which the record from before the move still applies.

**Fix.** The comparison uses the generations that those collectors report. It adopts none of them.

**Test.** `TestSiblingFlagAcceptsTheAddressesOfAMoveThatTheBackupPrecedes`.
