# A follower stayed required after its daemon had moved to the socket

Found by a model, reading the fix for [logs of jobs](job-log-with-heartbeats-is-missed.md).

**How it showed.** A daemon moved from a followed log to the socket. The follower was stopped later, a job appended 30 events, and the relay was included without them.

**Cause.** The relay stated a requirement only to a source that covers time. A follower without heartbeats is a batch source, so it kept its last answer, also across restarts, and left no log run.

**Fix.** The relay tells a batch source too that it is `optional`. The client accepts that only for a tick after the bye of its own last covering source, which could otherwise be the cause.

**Cost.** Stopping such a follower for good needs `kalcount reset-sources`, as for any log that is not required. The answer comes once the daemon has used the socket for `max_source_gap`; a follower that stops earlier retires the log with its daemon.

**Tests.** `TestBatchSourceIsOptionalOnlyBesideTheLastingDaemonsThatTheRelayNeeds`, `TestIdleForwarderBecomesOptionalOnlyAfterItsOwnCoverageHasEnded`.
