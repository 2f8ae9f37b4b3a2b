# A restarted follower missed the writer of a rotated file

**Fixed** by [event streams](../event-streams.md). A new follower copies the rotated files again. If it cannot find one, the round lacks frames and is not reported. Tests: `TestHealthyLogCountsExactly`, `TestCorruptLogBreaksTheChainAndLaterFramesCount`. The rest of this entry describes event protocol 1 and its tests.

**Found by** an independent model, testing the clients.

**How it showed.** A writer kept its descriptor across a rotation. The follower restarted, and the writer appended 30 events. A batch relay was included with 0.

**Cause.** A new follower opened only the file with the log's name. The previous one refused its goodbye only if no writer had moved on, and that cost only the rounds until the next start.

**Fix.** The follower keeps a list of its open files in the run directory, as hashes of device, inode and birth time. Its successor opens those that are in the log's directory under any name, and a write to one during the stop is a change of the log.
The number and times of rotations can depend on the events. So the list has a constant size, a new salt each time, and is written twice a second, whether or not it has changed.

**Not chosen.** Names do not identify [rotated files](follow-skips-rotated-file.md). Taking any write in the directory for a loss would exclude a relay for its neighbours' logs.

**What stays.** A file that was deleted or moved to another directory has no name that the successor could find. No list has a file that was both created and rotated during the stop, that was closed after 16 rotations, or whose file system records no birth time.
Nothing tells a follower without privileges whether such a file has a writer, and a loss for each would follow every rotation with `compress`.

**Cost.** One file of 272 bytes per log, written without fsync. A start reads the status of each file in the log's directory.

**Test.** `TestRestartedFollowerReadsARotatedFile`, `TestSuccessorReadsTheWriterOfARotatedFile`, `TestChangeTimeIncludesTheWritesToARotatedFile`, `TestRotationAndShreddingOfAnAdoptedFileAreNoLoss`. `TestSuccessorNoticesTheWriterOfAFileInAnotherDirectory` is expected to fail.

**Second find,** by an independent model, testing the fixes to `send`. For a required log, only the newest file's time was compared with the read mark, so 30 events that a rotated file got during the stop were skipped: 120 of 150.
The log's modification time is now the latest of all its open files (`TestWriteToARotatedFileOfARequiredLogDuringAStopIsALoss`). After a follower's crash, a rotated file thus costs what an unrotated one does: the rounds up to its last write.
