# A stalled disk stopped a relay that touched it with its mutex

**Found by** independent models, reading the code and stalling reads.

**Symptom.** After one rejected report, or at the next poll of the declared sources, the relay answered nothing and missed every round.

**Cause.** The deletion of a report, the declared sources, the table cache and the loss markers used the disk with the mutex.

**Fix.** Between the start and the shutdown, each file operation runs in a task. The fixture's store and markers fail any test in which the mutex is held.

**Cost.** A crash can precede a report's deletion. The next run then sends it again, and the tally refuses it again.

**Tests.** `TestRejectedReportIsDeletedInATask`, and every test of the fixture.
