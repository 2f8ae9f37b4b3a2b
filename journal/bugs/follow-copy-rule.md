# The follower missed a copy after a per-line writer, and took a job's new log for a copy

Found by an independent model, testing the fixes of `send --follow`.

**How it showed.** `mv log old; touch log; cp old log` counted twice if the writer opened the log for each line. A plain rotation between two jobs excluded the relay.

**Cause.** Whether a new file could be a copy depended on how long the old file's writer had kept it open, which says nothing about the new one.

**Fix.** One rule, in `internal/logfile/copy.go`. Another process has read an earlier file; the new file's first writer has closed it quickly; and either the read fell within that opening, or the new file repeats its predecessor's events.
While a new file can still turn out to be a copy, its ticks are held. A log with [numbered heartbeats](follow-unflushed-buffer.md) needs none of this.

**Why not content alone.** In both scripts the old and the new file hold one equal line, and only the read of the old file differs. For the same reason `mv log old; echo EVENT > log` without a reader is a rotation: `>` and `>>` give the same events.
A repetition is that most of the new file's distinct events are in the old one, or that it has over half the old one's size, because an editor can alter every line. One event per opening is none. It reads the old file when it is needed, because hashes in memory would be a record of clients.

**Wrong guesses.** Two more independent models broke the attempts to spare jobs with common events. Comparing pairs of events missed an editor that deletes every other line, and one pair also recurs by chance. Requiring an unusual quantity missed an edit of a log that jobs write in large appends.
So the rule errs toward a loss. Assuming a reader for a log that was not empty at the start excluded a daemon that reopens its log after logrotate, so a backup from before the start is [not recognized](follow-counts-appended-old-lines.md).

A further model had an editor save twice, and the second save counted: nobody had read the first. A recognized copy now counts as read (`TestEachSaveOfAnEditorIsALoss`).

**Found by the model test.** `TestRandomSchedulesAreExactOrLost` runs seeded writers, readers, rotations, copies and crashes on real files. It showed that a line which is written to an empty log and truncated within one poll was no loss; two writes that leave a file empty now are one.

**Cost.** After another process has read the old log, a first writer that appends several of its events and closes the new one within 2 s costs the round. An editor's save looks the same.

**Tests.** `TestOnlyACopyOfAShortWritersLogIsALoss`, `TestCopyAfterAPerLineWriterIsALoss`, `TestCopyThatStraddlesAPollIsALossFromItsFirstLine`, `TestTruncationOfAnEmptyLogIsALossOnlyAfterAWrite`, `TestEditorThatKeepsSomeLinesIsALoss`, `TestRotationOfALogFromBeforeTheStartIsNoCopy`.
