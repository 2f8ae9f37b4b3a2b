# A restored collector forgot its audit exports

**Found by** an independent model, by reading.

**Symptom.** A restored node lacked `audit-exports.log`, so `audit export` would tell its operator that there had been no earlier export. Audits accumulate, and that list is what the operator decides by.

**Cause.** Backups copy by an allowlist, which lacked the file.

**Fix.** A collector's backup holds it. It names only times, rounds and statistics. An added or replaced node starts without one, since the list is per node.

**Cost.** None.

**Test.** `TestRestoredCollectorListsItsEarlierAuditExports`.
