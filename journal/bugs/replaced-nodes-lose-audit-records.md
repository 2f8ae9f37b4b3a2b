# Replacing a collector's nodes in turn lost its audit records

**Found by** an independent model, testing privacy.

**Symptom.** After three replacements by the runbook, each with a clean `status`, no node could export a retained round.

**Cause.** A node asked its siblings for a record only while the round was open, and no backup has the records.

**Fix.** Siblings list their records in their polls. A node copies each one that it lacks and should retain. `status` reports `catching_up` at both nodes until then. A node also reads one of its records per `SyncTimeout`, and treats a corrupt or missing one as lacking.

**Cost.** A few bytes per record in each poll between siblings. A separate request for the list was rejected, since networks without audits would pay for it too.

**Tests.** The simulation's `TestWipedNodesCopyTheAuditRecordFromTheirSiblings` and `TestCorruptAuditRecordIsCopiedAgain`.
