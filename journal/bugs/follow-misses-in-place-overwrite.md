# The follower missed a writer that overwrote the log in place

**Fixed** by [event streams](../event-streams.md). Bytes that the follower misses are in their frame's CRC. Test: `TestCorruptLogBreaksTheChainAndLaterFramesCount`. The rest of this entry describes event protocol 1 and its tests.

**Found by** an independent model, testing the clients.

**How it showed.** Four jobs opened the log without `O_APPEND` and `O_TRUNC`, and wrote 40, 10, 20 and 15 events. The relay was included with 40 of 85, also with numbered heartbeats.

**Cause.** Only a truncation, or a change of the 256 bytes before the offset, showed that a file had not just grown. A shorter write at the file's start is neither.

**Fix.** Each poll also checks the first 4 KiB, where such a writer begins. For equal bytes, a write event with a new modification time and the old size is a loss.
An append sets the time, then the size, and then queues its event, so neither a late event nor an append in progress gives both. Two appends can, so the follower waits for the inode's lock and reads the size again.

**Two executions.** A log has 40 equal events. One job appends 10, and another writes 50 at its start. Both leave the same bytes, times and file events. Numbered heartbeats differ in `time_ms`.

**Cost.** One read of 4 KiB per open file and poll. `touch -m`, `fallocate` or a truncation to the same size on an idle log costs the round.

**Test.** `TestOverwritingInPlaceIsALoss`, `TestAppendWhoseEventFollowsThePollIsNoOverwriting`, `TestConcurrentAppendsAreNoOverwriting`, and a fault of `TestRandomSchedulesAreExactOrLost`. `TestOverwritingWithMoreEqualEventsIsALoss` is expected to fail.
