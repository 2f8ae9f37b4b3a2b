# Under `send`, a daemon gets signals twice, and loses its sockets and its ignored SIGPIPE

**Found by** independent models, reproducing users' reports and testing the assumptions about the platform.

**Symptom.** One SIGTERM to the process group, as from `timeout` or dumb-init, reached the daemon twice, and its forced exit cost the round. `LISTEN_PID` and `WATCHDOG_PID` named `send`, so the daemon ignored its
sockets and its watchdog. A closed log stream killed a daemon that survives it under systemd.

**Cause.** The daemon shared the group of `send`, got its environment unchanged, and got SIGPIPE's default action.

**Wrong guess.** We assumed that `signal.Ignored` shows an inherited action. Go's runtime keeps that only for SIGHUP and SIGINT, and pure Go cannot learn the others.

**Fix.** Outside a terminal's foreground, the command is in [the supervisor's](../send-supervisor.md) group. If either variable names `send`, a launcher stores its own ID there and executes the command.
The supervisor's descriptors are numbered from 32, so those from 3 on pass through. A daemon starts with SIGPIPE ignored, as under systemd, and a job with the default action, as under a shell.

**Cost.** A signal to the group no longer reaches the command's own children, and SIGSTOP to it pauses only `send`. An inherited ignore of SIGQUIT, SIGTERM, SIGUSR1 or SIGUSR2 is still lost.

**Tests.** `TestSignalToTheProcessGroupReachesTheDaemonOnce`, `TestDaemonStartsAsItsServiceManagerWouldStartIt`.
