# A follower's slow fsync before the first round excluded a batch relay

**Found by** an independent model, testing the fixes to the sources.

**How it showed.** A follower with 3 s per fsync started 4 s before a batch relay's first round. Its log got heartbeats, and a `send /dev/null` waited for the round. The relay was excluded, and with 8 s per fsync from the next round too.

**Cause.** The follower's first ID says goodbye at the first heartbeat, but the log run named it until the previous write had ended (`logRecord.update`). That ID precedes every held round, so the next `admitSource` forgets it, and `admitRecordedRun` admits it again as a crashed source.

**Failed attempt.** A relay that forgets no source which a log run names. In the relay's tests that kept the round, but gave a wrong total in another case, and was undone. If the follower crashes before its log run names its next ID, the stale file is the only evidence that nobody reads the log, and the relay reported without it.

**Fix.** While a write of its record waits for the disk, the follower renames its log run to its current ID (`TrackLogRun`), and then makes that name durable. A rename is atomic, so the log always has a log run, and the read mark is still durable before its removal. The rename also replaces an earlier follower's log run.

**Cost.** One more fsync of the directory after a rename. The old ID remains for up to 20 ms, or for as long as the rename itself blocks.

**Test.** `TestLogRunNamesTheCurrentSourceDuringASlowWrite`, and for the relay's side `TestLogRunThatIsRemovedLateCostsNoRound`. `TestFollowerThatCrashesBeforeItsLogRunNamesItsNextIDCostsTheRound` fails with the failed attempt.
