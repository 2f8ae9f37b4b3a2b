# A followed daemon's crash was neither a loss nor a gap

Incomplete lines are now [judged by their content](follow-continued-incomplete-line.md). The rule for a close applies only without [numbered heartbeats](follow-unflushed-buffer.md), and a reader no longer hides one (`TestReaderDoesNotHideAWritersExit`).

Found by an independent model, testing the clients.

**How it showed.** A daemon flushed its log with each heartbeat, and was killed and restarted 6 times. The relay was included without 6 s of traffic, at a `max_source_gap` of 2 s.

**Cause.** The follower covered the time between any two heartbeats within `--max-lag`, also of different runs.

**Fix.** When a writer that has kept the log open closes it, coverage ends at the last heartbeat and resumes at the next. If it leaves an incomplete line, the round is lost. The manual now demands a flush of each event, as for `--continuous`, and then a crash loses nothing.

**Wrong guess.** The first version ignored a close that followed a write in the same poll, to spare writers that open the log for each line. Another independent model showed that this hides the crash of any busy daemon.
A close now counts unless the file was opened just before it, which does not depend on load.
That excluded a daemon which reopens its log every second. File events have no times, so the follower now reads them as they come, and spares a close that an opening follows within 10 ms. That holds across a poll too.
Any writer's incomplete line is a loss once it has outlasted a poll. Declaring it at once excluded a daemon with several workers, whose write in progress a poll can see.

**Remainder.** [A daemon that buffers anyway](follow-unflushed-buffer.md).

**Cost.** A daemon's restart within 2 s is now a gap of up to a second more than its downtime. The follower of a busy log wakes 200 times a second.

**Tests.** `TestOnlyALastingWriterIsReportedWhenItExits`, `TestWriterExitIsAGapHoweverShort`, `TestWriterThatReopensItsLogHasNotExited`, `TestReopeningMayStraddleAPoll`, `TestIncompleteLineOfAShortWriterIsALoss`, `TestWriteInProgressIsNoLossWhenAnotherWriterCloses`.
