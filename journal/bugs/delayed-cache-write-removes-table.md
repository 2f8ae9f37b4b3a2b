# A delayed write of an address table could remove a later one

**Found by** an independent model, by reading.

**Symptom.** The relay would fetch the later table again after its restart.

**Cause.** Each call removed the tables outside the list from before its start.

**Fix.** It asks for the tables in use after it has listed the stored ones.

**Cost.** None.

**Tests.** `TestDelayedCacheWriteKeepsALaterTable`.
