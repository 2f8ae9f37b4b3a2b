# `copytruncate` with a reopening excludes only busy relays

**Found by** an independent model, testing the sources.

**Symptom.** With a `postrotate` script that makes the daemon reopen its log, 2 of 6 quiet relays were included and no busy one, so inclusion showed the load.

**Cause.** The Go client and the C example took the size at a reopening for the expected one, even in the same file. A quiet daemon had no unread bytes, so nothing else showed the truncation.

**Fix.** In all three producers, and in the manual's rule, a reopening that finds the same file keeps the expected size. It costs nothing.

**Tests.** `TestTruncationOfTheLogBreaksTheChainWithoutEvents`, and "the same with a reopening" in the examples' tests.
