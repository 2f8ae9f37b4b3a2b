# A batch relay reported zeros while its follower was stopped

Found by an independent model, as a lead from reading the code.

**How it showed.** The follower of a log without heartbeats stopped, and jobs went on writing. That round was lost, but the relay was included with 0 in each later one until the follower's restart.

**Cause.** The relay takes a source that has disconnected before a round to have ended then. That is right for a process, but the source of a pause stands for a log, which goes on.

**Fix.** While a log has no heartbeat, the run directory has a *log run*: a file that names the follower's source, or its pause. The relay takes that source to be running for as long as the file exists, also after its own crash.
The next follower replaces the file, and `reset-sources` removes it. It replaces the start mark. A log that has never existed [gets one too](follow-stop-before-log-exists.md).

**Cost.** After a crash of the follower, the round of its next start is lost even if the log is unchanged: a writer may have used a rotated file. A retired log needs `reset-sources`, which `status` advises.

**Tests.** `TestLogWithoutAFollowerCostsEveryRoundUntilItIsRetired`, `TestLogKeepsItsRunAfterAStopWhetherOrNotItExists`, `TestFollowerNoticesLinesSinceTheStartOfOneThatCrashed`.
