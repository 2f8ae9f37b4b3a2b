# A relay was included without the jobs that logged while their follower was stopped

Found by an independent model, testing the clients.

**How it showed.** Short jobs wrote a log with numbered heartbeats for a batch relay. The follower was stopped or killed, and the relay was included with 10 or 0 of 40 events.
In the opposite case, a follower that started and stopped while its daemon was down took the log for one without heartbeats, and a rotation then cost the round.

**Cause.** After one heartbeat the follower left no [log run](stopped-follower-reports-zeros.md), because the time without it would be a gap. That holds only if the relay needs that daemon, which the follower cannot see. And it forgot the heartbeats at each start.

**Fix.** The relay says in `welcome` and `ack` whether a source is `required` or `optional`. The follower keeps its log run unless it is required. Until an answer, the read mark of its previous run decides, unless the log gets lines without a heartbeat.

**Wrong guess.** The first version required every source without which the relay had too few daemons. Another independent model ran a job during the daemon's restart, so a source must now have run for `max_source_gap`.
A third had a job make the daemon's log optional just before a reboot, so only such lasting sources make another optional.
The second also showed that `reset-sources` removed the log run of a running follower for good, which now creates it again (`TestRunningFollowerRestoresItsLogRun`).
The log runs of frequent jobs then made the relay withhold byes, each of which postponed the previous round's seal. A late bye now postpones only the rounds in which its source's successor can have a tick (`TestLateByesOfTheNextRoundDoNotPostponeTheSeal`).
A fourth showed that a follower without access to the run directory took an undecided log for a required one (`TestStopOfAnUndecidedLogWithoutARunDirectoryIsALoss`).

**Cost.** One optional field. Until its first run has lasted `max_source_gap`, a daemon is treated like jobs: once its follower has stopped, the relay waits for it.

**Tests.** `TestSourceIsRequiredOnlyIfItIsALastingDaemonThatTheRelayNeeds`, `TestLogOfAnOptionalSourceKeepsItsRunAndNoticesARotation`, `TestIdleFollowerRemembersThatItsDaemonIsRequired`.
