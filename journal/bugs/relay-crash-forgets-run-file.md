# A relay's crash before its enrollment hid a daemon's crash

**Fixed.** A run that gives up a round before the keepers hold any enrollment stores that fact in `chains`, or [beside its socket](read-only-disk-forgets-late-source.md) if that fails. Without sources it also sends a conflict notice, which needs no keeper. Any one of the three keeps the next run from counting the round: `TestAnyRecordOfAnUndeclaredDaemonOutlivesACrashWithoutTheKeepers`. With none, the [undeclared daemon](undeclared-daemon-is-missed.md) has left no trace.

**Cost.** The result names such a relay as `conflict` instead of `no_report`, in a round for which it had not enrolled.

**Failed attempt.** A notice for every relay that is now in batch mode also gave `conflict` after a clean restart with a changed declaration. The rule asks instead whether the round has sources. Replacing every fencing enrollment by a notice would delete a phase, but a late descriptor would then make all relays send one.

**Narrowed** by [event protocol 2](../event-streams.md). A crashed relay counts declared sources only in later rounds, and a batch has no outcome until the keepers hold the enrollment. The rest of this entry describes event protocol 1.

**Found by** an independent model, testing the clients.

**How it showed.** A daemon sent 30 events while its relay was down, and was killed. The relay started, removed the daemon's run file, and was killed too. With a new daemon it was included with 5 of 35 events.
The same happened to a connected daemon, which has no run file, while the keepers were down.

**Cause.** Only an enrollment that the keepers hold keeps the run after a crash from counting a round anew. Before that, only the relay's memory knew its sources, so the next run took the dead one's time for a gap.

**Fix.** The state file `awaited-sources` has each source whose last round the keepers do not hold. The next run reports that round only once they have connected again. A run file stays until that entry is stored.

**Not chosen.** Keeping the run file instead. Its source is taken to run for as long as it exists, which would cost later rounds.

**Cost.** Two writes when a daemon runs in a round that is not yet enrolled, one for each batch in it, and none otherwise, with one exception. While the relay has no descriptor for the current time, a stopped follower's entry is a second instead of a round, and is written once a second.

The first fix left out [batches and rounds without a descriptor](relay-crash-forgets-batches.md).

**Second fix.** A source was still forgotten if both crashed before that write had ended, or while the disk was full. Two rules need no write:

- Time before a run without a checkpoint is never a gap. The round counts only if its daemons cover all of that time.
- The relay removes an `awaited-sources` that it cannot replace. Every run that can write creates that file and `consents`, so one that finds only `consents` does not report the round of its start. The same holds for a corrupt file.

A run file that stays until the first acknowledgment was not built: it misses a daemon that was acknowledged in the previous round.

**Cost of the second fix.** A crashed or new relay that starts within `max_source_gap` of a round's start is excluded from that round, unless a daemon has run since the round's start. A relay whose disk is full loses the round in which it restarts, even if its sources return. A first start has one more write.

**Left open at the time.** A batch without a record, which is one of the Go client or the Python class, is forgotten if both crash before the write has ended, or while the disk is read-only. It has no acknowledgment.
The next run has the same disk and the same answers as after a crash without that batch. To exclude both, every crashed relay in batch mode would have to lose the round of its next start too, which has not been built. The batch would [still be missed](undelivered-batch-is-missed.md) during a clean stop.

An independent model, testing the second fix, showed two more cases at a relay in batch mode, each included with 5 of 35 events. The same argument holds, and no fix was tried:

- The disk has been full since the relay's first start with this release, so neither file exists.
- The source is the relay's first daemon, and the disk is read-only. The next run does not know that it needs a daemon, so it finds no gap.

**Tests.** `TestRelayCrashBeforeTheEnrollmentDoesNotHideASourcesCrash`, `TestRoundThatKeepersDoNotHoldSurvivesACrashOnlyWithItsSource`, `TestDaemonAndRelayThatCrashBeforeTheEnrollmentWithAFullDisk`, `TestBatchAndRelayThatCrashBeforeTheEnrollmentWithAFullDisk`, `TestDaemonAndRelayThatCrashBeforeAnyWrite`.
