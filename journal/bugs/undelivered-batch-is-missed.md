# Batch mode reported without a batch that never reached the relay (open if no `send` records it)

Found by an independent model, reproducing the known limits.

**How it showed.** A `send` fails while the relay is down, nobody repeats it, and the relay is included without its events. So it is with a daemon that sends no `start_ms`, in batch mode.

**Cause.** Only the socket told the relay of a batch.

**Two executions.** In one, a job never starts `send`. In the other, the day has no further batch. The relay and the collectors get the same inputs, and batch mode promises to report the second.

**Fix.** A `send` that cannot connect, or fails before its first event, leaves a file with its start time in the run directory. A relay in batch mode does not seal that round while the file exists.
The name has a hash of the input's inode and modification time, so a repetition removes it once it has read the whole file, and the next hour's batch under the same path does not. [Daemons](batch-mode-hides-lost-daemon.md) are covered in this mode too.

The first version removed it as soon as the relay counted, so an unreadable file left none, as another independent model showed. A file that is sent in part leaves one that no repetition removes (`TestFileThatCannotBeReadToItsEndIsRecorded`).
A third model showed that a path which cannot be found left none, and that the advice in `status` made an operator repeat a partial file. Such a path, or a directory, is now recorded by its name, except on a terminal, and only a file that is older than the attempt removes that record.
A fourth model got three more failures past it: a signal that stops a pipe, a second path, and a kill while `send` waits for a relay that is connected but not counting. Each now leaves a record, and so does a pipe that ends within an event, or a signal to the Python example.
A fifth showed that a flag which does not parse left none, and that a signal to a process group can arrive after the end of the pipe, so `send` waits 0.2 s for one. The parser stops at an invalid flag, so `send` then searches its arguments for `--socket` (`TestInvalidFlagBeforeTheSocketIsRecorded`).
A producer that dies alone between two lines looks like the end of its batch, which is again two executions.

**Not chosen.** In continuous mode the file is ignored, because [a failed `send` must not cost a daemon's round](waiting-send-looks-like-a-crash.md). Recognizing a pipe by its content would store a function of the events.

**Cost.** A signal within 0.2 s after a complete pipe's end costs the round too, because a producer that the same signal has ended looks alike. A pipe that fails or gets a signal costs the round even if it is repeated, and so does a mistyped path in a script, unless the operator removes its file. A remedy for the rest needs a declared schedule of batches, which is a feature.

**Tests.** Those of `cmd/kalcount/send_record_test.go`, `TestFailedBatchIsRecordedUntilTheSameFileIsSent`, `TestFailedBatchCostsItsRoundInBatchModeUnlessItIsRepeated`. `TestBatchThatNeverReachesTheRelay`, which leaves no file, is expected to fail.
