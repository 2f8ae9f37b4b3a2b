# A batch relay's requests showed when a source came

**Found by** an independent model, reading the journal.

**Symptom.** A new or crashed relay in batch mode enrolled, or sent its conflict notice, when its first batch came. The tally learned that time.

**Cause.** Only a source showed that this run is the relay's.

**Fix.** A relay without sources enrolls on schedule, and a refused one sends its notice at the round's start.

**Failed attempts and wrong guesses.** Enrolling on schedule was built before, and dropped because a relay that no job had reached then reported zeros. It now [reports only rounds with a batch](dead-job-counts-zero.md). An argument that no fix exists showed only that the collectors must learn whether a batch came, not when.

**Cost.** A forgotten copy of a batch relay excludes it as `conflict` until it is stopped.

**Tests.** `TestRequestsOfABatchRelayDoNotShowWhenABatchCame`.
