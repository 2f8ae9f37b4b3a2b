# A batch relay that was reverted to a snapshot under SIGSTOP lost its confirmed batches

**Found by** an independent model, checking the documents' limits.

**Symptom.** The relay was included with 10 of 70 confirmed events.

**Cause.** A pause that ended with SIGCONT was exempt from `max_source_gap`. That was listed as a proven limit, but was a choice.

**Fix.** The exemption and the signal handler are deleted.

**Cost.** A relay without sources that is stopped for over `max_source_gap` is excluded.

**Tests.** `TestPausedBatchRelayIsExcludedAfterALongPauseOrADaemon`, `TestStallsOfARelayWithoutSourcesCountAgainstTheAllowance`.
