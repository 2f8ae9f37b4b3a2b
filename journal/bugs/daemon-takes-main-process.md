# Partly open: a daemon's `MAINPID=` takes the service from `send`

**Found by** a model, by reading. It was not run under a real systemd.

**Symptom.** With `NotifyAccess=all`, many daemons send `MAINPID=` with their `READY=1`. systemd then signals the daemon at a stop, and with `KillMode=mixed` kills `send` before its last heartbeat. Each stop would cost the round.

**Cause.** The daemon inherits `NOTIFY_SOCKET`, and nothing undid its message.

**Fix.** If `SYSTEMD_EXEC_PID` names `send`, it sends its own `MAINPID=` each second.

**Not chosen.** A socket of `send` that filters the daemon's messages. It would have to pass descriptors on, be reachable after the daemon has changed its user or root, and refuse other users.

**Cost.** A datagram per second.

**Open.** A stop in the second after the daemon's message still costs the round, and so does each stop under a systemd before 248, which does not set that variable.

**Tests.** `TestSendReclaimsTheMainProcessOfItsService`, with a mock of the manager's socket. `TestMainProcessOfADaemonDoesNotReachTheServiceManager` is expected to fail.
