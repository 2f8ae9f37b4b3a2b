# A relay's crash before its enrollment hid a daemon's crash

**Found by** an independent model, testing the clients.

**How it showed.** A daemon sent 30 events while its relay was down, and was killed. The relay started, removed the daemon's run file, and was killed too. With a new daemon it was included with 5 of 35 events.
The same happened to a connected daemon, which has no run file, while the keepers were down.

**Cause.** Only an enrollment that the keepers hold keeps the run after a crash from counting a round anew. Before that, only the relay's memory knew its sources, so the next run took the dead one's time for a gap.

**Fix.** The state file `awaited-sources` has each source whose last round the keepers do not hold. The next run reports that round only once they have connected again. A run file stays until that entry is stored.

**Not chosen.** Keeping the run file instead. Its source is taken to run for as long as it exists, which would cost later rounds.

**Cost.** Two writes when a daemon runs in a round that is not yet enrolled, one for each batch in it, and none otherwise, with one exception. While the relay has no descriptor for the current time, a stopped follower's entry is a second instead of a round, and is written once a second.

The first fix left out [batches and rounds without a descriptor](relay-crash-forgets-batches.md).

**Still open.** A connected source is forgotten if both crash before that write has ended, or while the disk is full. The next run then finds what it would after a time without a daemon, and the error stays within `max_source_gap`, except for a batch without a record.
The remedy is that a source keeps its run file until its first acknowledgment instead of its `welcome`, which has not been tried.

**Tests.** `TestRelayCrashBeforeTheEnrollmentDoesNotHideASourcesCrash`, `TestRoundThatKeepersDoNotHoldSurvivesACrashOnlyWithItsSource`; expected to fail: `TestDaemonAndRelayThatCrashBeforeTheEnrollmentWithAFullDisk`, `TestBatchAndRelayThatCrashBeforeTheEnrollmentWithAFullDisk`.
