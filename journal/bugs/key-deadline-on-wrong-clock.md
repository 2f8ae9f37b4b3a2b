# A slew or another time namespace shortened a key's life

**Found by** two independent models, testing the collectors and the assumptions on Linux.

**Symptom.** A keeper whose clock was slewed forward by 8 s aborted a round 7 s before its expiry. One that restarted in a time namespace with a larger offset aborted every open round at once.

**Cause.** The deadline ran on the monotonic clock, which follows a slew. Across restarts it used the raw clock, and took an equal boot ID for an equal clock.

**Fix.** The deadline runs on the raw clock throughout. The clock's ID includes the namespace's monotonic offset.

**Cost.** A move to another time namespace hides the downtime from the deadline, as a reboot does.

**Tests.** `TestSlewShortensNoKeysLife`, `TestClockIDDiffersBetweenTimeNamespaces`.
