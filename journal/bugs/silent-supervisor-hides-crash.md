# A paused or killed supervisor hid the crash of a background writer

**Found by** an independent model, testing the clients.

**Symptom.** A command's background writer crashed with half of its events while [the supervisor](../send-supervisor.md) was paused or dead. A job committed that half with status 0, and a daemon's round included it.

**Cause.** `send` took 0.2 s without a report for success, and so the end of the supervisor's socket. It wrote heartbeats without asking, so a late report reached a later round.

**Fix.** `send` vouches only for what the supervisor has confirmed. Before a commit, and before each heartbeat, it asks the supervisor to reap its children, and waits for the answer, which follows their reports.
While an answer is overdue it goes on reading the daemon's output, without heartbeats.

**Cost.** A round trip per second. A pause of the supervisor is now a stall of the source, and a job waits for its end.

**Tests.** `TestSilenceOfTheSupervisorIsNoSuccessOfAJob`, `TestNoHeartbeatPassesACrashThatAPausedSupervisorHasNotReported`.
