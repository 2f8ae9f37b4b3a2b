# Open: a batch relay's exclusion shows that it had an event that an `interval` reads

**Found by** an independent model, reviewing the documented limits.

**Symptom.** A relay without sources and without `event_types` is included while its batches have no such event, and excluded once one has.

**Cause.** A batch has no times, so the event cannot be counted, and the relay must not report without it.

**Failed attempt.** [Excluding every such relay](../relay-time.md) from a round with an `interval` was built and reverted. Networks of batch relays then had no result at all.

**Test.** `TestInclusionOfABatchRelayShowsNoEventOfAnInterval`, expected to fail.
