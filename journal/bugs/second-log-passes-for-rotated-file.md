# A second daemon's log passes for a rotated file

**Open.** **Found by** an independent model, testing the clients.

**Symptom.** Two sources log to `events` and `events-2` in one directory. A rotation of both excludes the relay, for missing or damaged events. No total is wrong.

**Cause.** `events-2` has the name of a rotated file of `events`, so the first follower copies it into the frame that the rotation divides.

**Not built.** The follower could compare the sources of the files' heartbeats. But a new file has none yet, a rotated one can lack any, and a daemon's source can change at a restart. Another name avoids the exclusion.

**Test.** `TestLogOfAnotherSourceIsNoRotatedFile`, expected to fail.
