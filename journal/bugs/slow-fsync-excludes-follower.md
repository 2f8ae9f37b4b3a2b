# A follower's slow fsync before the first round excluded a batch relay

**Fixed** by [event protocol 2](../event-streams.md). A follower stores nothing, and its frames may arrive until the deadline. Test: `TestDowntimeCountsAgainstTheAllowance`. The rest of this entry describes event protocol 1.

**Found by** an independent model, testing the fixes to the sources.

**How it showed.** A follower with 3 s per fsync started 4 s before a batch relay's first round. Its log got heartbeats, and a `send /dev/null` waited for the round. The relay was excluded, and with 8 s per fsync from the next round too.

**Cause.** The follower's first ID says goodbye at the first heartbeat, but the log run names it until the previous write has ended (`logRecord.update`). That ID precedes every held round, so the next `admitSource` forgets it, and `admitRecordedRun` admits it again as a crashed source.

**Tried.** A relay that forgets no source which a log run names. In the relay's tests that kept the round, but gave a wrong total in another case, and was undone. If the follower crashes before its log run names its next ID, the stale file is the only evidence that nobody reads the log, and the relay reported without it.

A follower that renames its log run to its current ID while a write waits for the disk, and then repeats the directory's fsync until the last name is durable. That kept the round, but [gave a wrong total](slow-fsync-freezes-file-list.md) if the ID changed during every fsync, and was reverted.

**Not tried.** The same with at most one further fsync. The last name is then not durable, and the next write does not make it so, because it finds the file and returns. Or a file list that is saved apart from that write, with which it shares the slot.

**Cost.** None, since no fix is in place.

**Test.** `TestFollowerThatCrashesBeforeItsLogRunNamesItsNextIDCostsTheRound` fails with the rule that was tried. Expected to fail: `TestLogRunThatIsRemovedLateCostsNoRound`.
