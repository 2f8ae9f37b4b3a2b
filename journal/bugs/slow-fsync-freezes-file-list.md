# Slow fsyncs kept a follower from saving its file list

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** A batch relay's follower had 3 s per fsync, and a job wrote a bare heartbeat every 2.5 s. A writer stayed in a rotated file that the follower had read for 20 s, and the follower was killed and restarted. The next round included the relay with 0 of 189 events, in 6 of 6 cases.

**Cause.** An attempt to fix [an exclusion](slow-fsync-excludes-follower.md) started another fsync whenever the source ID had changed during the previous one. That write never ended, and `logRecord.update` saves the file list only at the start of a write.

**Fix.** The attempt is reverted, so a write again has a bounded number of fsyncs.

**Cost.** That exclusion is open again.

**Test.** None in the project: the loop is deleted, and the follower's tests cannot delay an fsync. The finder's scenario was run again on separate processes.
