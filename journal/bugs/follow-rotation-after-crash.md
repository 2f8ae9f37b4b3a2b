# After a follower's crash, a rotation costs its round too (open)

Found by an independent model, testing the fixes of `send --follow`.

**How it shows.** The follower is killed in one round. In the next, the log is rotated without a new line before the follower starts. Both rounds are lost, where v0.2.0 lost only the first.

**Cause.** The follower [cannot tell](follow-without-heartbeats-stop.md) whether the rotated file got lines meanwhile, nor whether the log has heartbeats.

**Next step.** Record the first heartbeat in the run directory: for such a log, the time is a gap anyway.

**Test.** `TestRotationWithoutLinesAfterAFollowersCrashIsNoLoss`, expected to fail.
