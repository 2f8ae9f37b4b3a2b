# A reboot soon after a followed daemon's first start costs the round

**Fixed** by [event streams](../event-streams.md). Sources are declared, not learned. Test: the reboot in `TestFollowedLogCountsExactlyOrItsRelayIsExcluded`. The rest of this entry describes event protocol 1 and its tests.

Found by a model, repeating an earlier test after the fix for [logs of jobs](job-log-with-heartbeats-is-missed.md), which causes it.

**How it shows.** A daemon's first run under a follower of this release lasts less than `max_source_gap`. The follower stops, and the log is removed or rotated before its next start, as by a reboot with the log on a tmpfs. The relay is excluded from that round. Each later stop is spared once one run has lasted that long.

**Cause.** The follower takes its own absence for a gap only if the relay has called the log's source required, and the relay waits for `max_source_gap` before it does.

**Two executions.** A log has heartbeats for a few seconds in which the relay has no other daemon. In one execution they are the daemon's. In the other they are a job's, during the restart of a daemon that uses the socket. Until then the follower and the relay have seen the same.

**Tried.** Requiring the source at once. The second execution then left the relay included with 128 of 228 events.

**Cost of a remedy.** The follower could record whether the relay still lacked a daemon at its stop, and spare only then. That needs a further kind of file in the run directory, and a relay that still answers during the shutdown.

**Test.** `TestRebootSoonAfterADaemonsFirstStartIsAGap`, expected to fail.
