# Open: a follower's slow fsync before the first round excludes a batch relay

**Found by** an independent model, testing the fixes to the sources.

**How it showed.** A follower with 3 s per fsync started 4 s before a batch relay's first round. Its log got heartbeats, and a `send /dev/null` waited for the round. The relay was excluded, and with 8 s per fsync from the next round too.

**Cause.** The follower's first ID says goodbye at the first heartbeat, but the log run names it until the previous write has ended (`logRecord.update`). That ID precedes every held round, so the next `admitSource` forgets it, and `admitRecordedRun` admits it again as a crashed source.

**Tried.** A relay that forgets no source which a log run names. In the relay's tests that kept the round, but gave a wrong total in another case, and was undone. If the follower crashes before its log run names its next ID, the stale file is the only evidence that nobody reads the log, and the relay reported without it.

**Not tried.** A follower that renames or removes its log run without waiting for an earlier fsync. It must keep the order in which the read mark and that removal become durable.

**Cost.** None, since no fix is in place.

**Test.** `TestFollowerThatCrashesBeforeItsLogRunNamesItsNextIDCostsTheRound` fails with the rule that was tried. Expected to fail: `TestLogRunThatIsRemovedLateCostsNoRound`.
