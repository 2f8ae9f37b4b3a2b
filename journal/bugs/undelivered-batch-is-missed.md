# Batch mode reported without a batch that never reached the relay

**Closed by a new definition** in [event protocol 2](../event-streams.md). A batch belongs to the count only once it commits, and its sender learns of any other outcome by the exit status. A relay still reports without a batch that nobody sends again. Test: `TestBatchCountsOnceAndOnlyIfItCommits`. The rest of this entry describes event protocol 1.

Found by an independent model, reproducing the known limits.

**How it showed.** A `send` fails while the relay is down, nobody repeats it, and the relay is included without its events. So it is with a daemon that sends no `start_ms`, in batch mode.

**Cause.** Only the socket told the relay of a batch.

**Two executions.** In one, a job never starts `send`. In the other, the day has no further batch. The relay and the collectors get the same inputs, and batch mode promises to report the second.

**Fix.** Each batch has [a record](batch-pipe-fails-unrecorded.md) in the run directory from its start until its bye. A relay in batch mode does not seal that round without the batch.
Until a file is read, the name has a hash of [its identity](other-file-clears-batch-record.md), so a repetition removes it, and the next hour's batch under the same path does not. [Daemons](batch-mode-hides-lost-daemon.md) are covered in this mode too.
A path that cannot be found is recorded by its name, except on a terminal, and only a file that is older than the attempt removes that record.
A signal to a process group can arrive after the end of the pipe, so `send` waits 0.2 s for one.
The parser stops at an invalid flag, which can hide the subcommand too, so the arguments are then searched for `--socket`, `--follow` and `--continuous` (`TestInvalidFlagBeforeTheSocketIsRecorded`).

**Failed attempt.** The first five versions wrote the record after a failure, and each time another independent model found a path without one: an unreadable file, a missing path, a signal, a kill, an invalid flag, a missing bye.

A producer that dies alone between two lines looks like the end of its batch, which is again two executions.

**Not chosen.** In continuous mode the file is ignored, because [a failed `send` must not cost a daemon's round](waiting-send-looks-like-a-crash.md). Recognizing a pipe by its content would store a function of the events.

**Cost.** A signal within 0.2 s after a complete pipe's end costs the round too, because a producer that the same signal has ended looks alike. A pipe that fails or gets a signal costs the round even if it is repeated, and so does a mistyped path in a script, unless the operator removes its file. A remedy for the rest needs a declared schedule of batches, which is a feature.

**Tests.** Those of `cmd/kalcount/send_record_test.go`, `TestFailedBatchIsRecordedUntilTheSameFileIsSent`, `TestFailedBatchCostsItsRoundInBatchModeUnlessItIsRepeated`. `TestBatchThatNeverReachesTheRelay`, which leaves no file, is expected to fail.
