# A torn append marked a part log as corrupt

**Found by** an independent model, testing the core.

**Symptom.** Both keepers lost power during an append, of which a later sector was written and an earlier one was not. Every later enrollment was refused, and the round was lost.

**Cause.** Only a prefix of an append counted as torn. Nothing in the file told an unacknowledged batch with a hole from an acknowledged one that was damaged later.

**Fix.** A record without payload follows each batch once its sync has returned. A sector of zeros with no such record after it is an interrupted append.

**Cost.** One more small write per batch, without a sync. If power is lost before that record is on the disk, and a sector of its batch is also zeroed, only the stored count of parts shows the loss.

**Tests.** `TestUnwrittenSectorOfAnInterruptedAppendIsNoCorruption`.
