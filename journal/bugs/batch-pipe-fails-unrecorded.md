# A `send` that failed while it waited for its bye left no record

**Found by** an independent model, testing the clients.

**How it showed.** `job | send` outlived a relay's crash, read 30 events in the next round and timed out. The restarted batch relay was included with 5 of 35. A kill in that outage had the same effect, and so had a file whose acknowledgment was withheld, and the Python example.

**Cause.** The [record of a failure](undelivered-batch-is-missed.md) was written after it, path by path. Once a batch had started, only the relay's memory knew of it.

**Fix.** The record is written first, and only the bye removes it. It is renamed before the first read, and at an exit without a bye. The sender holds a lock on it, so the relay tells a pipe that stays open for many rounds from a killed one.
The name has the source's ID, so a timeout in an outage of the keepers costs nothing if the relay has the goodbye. Rejected lines do not affect the record.

**Failed attempt.** The relay first compared the numbers of running records and of connected batch sources. The same model showed that a follower then stood in for a paused `send`.

**Cost.** A batch waits for three `fsync` calls. A failure costs every unreported round since the command's start. A `send` that is killed while the relay is down also costs the round in which the relay finds it. The run directory has a new kind of file.

**Tests.** `TestBatchIsRecordedFromItsFirstReadUntilItsBye`, `TestProgramIsRecordedUntilItsBye` and those of `internal/relay/batchrecords_test.go`.

**Further finds,** by an independent model, testing the fixes to `send`:

- A pipe's `send` that gave up its wait recorded only its start, so the next round was included with 0 of 30 events. A failure now ends with the command, because the pipe takes events until then (`TestFailedPipeIsRecordedUntilTheCommandEnds`).
- The name had the input's duration in milliseconds, which is proportional to its event count. A batch that gets its bye now stores no end. Any other stores a whole second, and renames the file at the start of one (`TestRecordShowsNoExactDurationOfItsBatch`).
  That delays a failure's exit by up to a second, and a `send` that is killed while it waits for its bye costs the round. The second remains, because it decides the rounds.
