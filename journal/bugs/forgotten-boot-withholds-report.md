# After 8 reboots, or a reset uptime, a batch relay never reported

**Found by** an independent model, testing the sources.

**Symptom.** `status` said that the round would count, and the log gave no reason.

**Cause.** The timeline forgot the boot of the round's reference, or gave its ID to another uptime, so no reading could bound it.

**Fix.** The timeline keeps 64 boots, and readings only for the last 8. A boot ID that returns gets a suffix. A round whose reference is forgotten has a problem.

**Cost.** About 70 bytes per boot in the schedule.

**Tests.** `TestBatchCommitsByTheCollectorsTime`.
