# A daemon that drops its privileges outlives its killed `send`

**Found by** two independent models, testing the sources and reproducing users' reports.

**Symptom.** After SIGKILL of `send --continuous -- DAEMON`, a daemon that had called `setuid` got no signal. It ran beside its successor, and later rounds included the relay with half of its events.

**Cause.** `send` relied on `Pdeathsig`, which a change of credentials clears. The next `send` assumed that the previous daemon had ended, which is also false for one that is slow to stop.

**Fix.** [A supervisor](../send-supervisor.md) sends SIGTERM when its socket to `send` ends. The daemon and the supervisor hold a shared lock on the run file until the daemon has exited, with each process that may have its output. If only the supervisor is killed, `send` stays until the output ends.
The next `send` starts its daemon regardless, but declares a loss in each frame until that lock is free, and says so.

**Failed attempt.** At first a failing `send` exited without waiting for the supervisor. An immediate restart then found the lock of a subprocess that was just being stopped.

**Cost.** No round counts while an old daemon ignores its signal. A subprocess that keeps the output after a daemon's exit gets SIGTERM.

**Tests.** `TestDaemonThatHasChangedItsUserIsStoppedWithItsKilledSend`, `TestNoFrameCountsWhileTheDaemonOfAKilledSendRuns`, `TestDaemonThatIgnoresItsSignalCannotWriteAfterTheKillOfSend`,
`TestSendOutlastsTheDaemonOfAKilledSupervisorAndAPlainPipeNoticesIt`.
