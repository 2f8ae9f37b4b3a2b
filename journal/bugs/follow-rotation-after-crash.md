# After a follower's crash, a rotation cost its round too

Found by an independent model, testing the fixes of `send --follow`.

**How it showed.** The follower was killed in one round. In the next, the log was rotated without a new line before the follower started. Both rounds were lost, where v0.2.0 lost only the first.

**Cause.** The follower could not tell whether the rotated file had got lines meanwhile, nor whether the log has heartbeats.

**Fix.** The first heartbeat leaves a read mark. For such a log the time is a gap anyway, so a crash is now treated like a clean stop.

**What stays.** Without heartbeats, a rotated file that got lines and was deleted leaves what a rotation without lines leaves. Those rounds [are lost](stopped-follower-reports-zeros.md), and the manual says so.

**Cost.** One more write of the read mark, at the first heartbeat.

**Test.** `TestRotationWithoutLinesAfterAFollowersCrashIsNoLoss`. It checks the lost ticks, because those up to the [rotated file's last write](follow-restart-forgets-rotated-file.md) may be.
