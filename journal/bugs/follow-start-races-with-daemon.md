# A daemon that started faster than its follower cost the round

**Found by** an independent model, testing `send`.

**How it showed.** In a clean reboot, the daemon was executed right after `send --follow`, as `After=` orders it. 7 of 8 relays were excluded, although the daemon had written only heartbeat 0.

**Cause.** The follower begins at the log's end, and declares earlier lines lost. Nothing told a service manager when it had opened the log.

**Fix.** The follower reports its readiness to `NOTIFY_SOCKET`, so `Type=notify` enforces the order for any log.
It also begins at heartbeat 0 of a run that is younger than `--max-lag`, has not ended, and follows a clean exit or [the file's creation](rewind-hides-truncation.md). A follower that has read a part of such a run has lost its round, so no line counts twice. The lines before the run are checked against the read mark by the time in their last heartbeat.

**Cost.** A round's boundary between the two starts costs both rounds. Without `Type=notify`, the race still costs the round of a log that is not numbered or not required, or whose run has over 256 KiB by then. The notification was tested with a socket, not with systemd.

**Test.** `TestFollowerReadsARunThatHasStartedJustBeforeIt`, `TestFollowerReportsReadinessOnceItsLogIsOpen`, `TestFollowerRewindsOnlyToANewUnfinishedRun`.
