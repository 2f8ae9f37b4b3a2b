# The follower silently stopped reading a file that still had a writer

Found by an independent model, testing the rebuilt follower.

**How it showed.** One of two writers was idle for a minute in a deleted log, and its later events were missing from an included relay. So were those of a daemon that had not reopened its log in 16 rotations.

**Cause.** The follower closes such files, because an open one keeps raw events on the disk, and then knew nothing of them.

**Fix.** It keeps a watch for writes on a closed file that is deleted or has had a write since its last close. That holds no file open, and a write is a loss. Of too many files it closes the one that has been idle longest.

**Cost.** Up to 256 inotify watches.

**Tests.** `TestWriteToAFileThatWasClosedIsALoss`, `TestWriterThatNeverReopensIsReadAfterManyRotations`.
