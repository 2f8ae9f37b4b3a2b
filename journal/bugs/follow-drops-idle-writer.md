# The follower silently stopped reading a file that still had a writer

**Fixed** by [event streams](../event-streams.md). A frame that the relay has is never needed again, and the follower stays in a file until a later one has data. Test: `TestHealthyLogCountsExactly`. The rest of this entry describes event protocol 1 and its tests.

Found by an independent model, testing the rebuilt follower.

**How it showed.** One of two writers was idle for a minute in a deleted log, and its later events were missing from an included relay. So were those of a daemon that had not reopened its log in 16 rotations.

**Cause.** The follower closes such files, because an open one keeps raw events on the disk, and then knew nothing of them.

**Fix.** It keeps a watch for writes on each closed file. That holds no file open, and a write is a loss. Of too many files it closes the one that has been idle longest.

**Wrong guesses.** Watching only files with a write since their last close missed one of two writers. Taking an empty file for idle since ever closed the newest first. Another independent model showed both, and that sparing a write after a new opening, for `shred`, lets a reader hide the writer.

**Two executions.** A closed file is written and then deleted. In one execution that is `shred`. In the other an idle writer appends an event just before logrotate deletes the file. A lease would prove that no writer has it open, but only the file's owner can take one.
In a numbered run the next heartbeat tells them apart, so there neither a late write nor a shredding at the rotation is a loss by itself. The latter was found by a further independent model (`TestShreddingOfANumberedLogIsALossOnlyWithUnreadLines`).

**Cost.** Up to 256 inotify watches. Without numbered heartbeats, shredding a file that has kept its inode through 16 rotations costs the round, because the events do not show who has written; `compress` avoids that (`TestShreddingOfAClosedFileIsNoLoss`, expected to fail).

**Tests.** `TestWriteToAFileThatWasClosedIsALoss`, `TestWriterThatNeverReopensIsReadAfterManyRotations`, `TestIdleWriterOfARotatedFileIsReadOrALoss`.
