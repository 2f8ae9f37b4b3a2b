# `send` starts a daemon whose events can reach no relay

**Found by** an independent model, reviewing the proven limits.

**Symptom.** With a misspelled `--socket`, `send --continuous -- COMMAND` ran the daemon. If the path was corrected within `max_source_gap`, that traffic passed for the downtime of a restart.

**Cause.** The [proof of that limit](run-with-wrong-socket-path.md) assumes a daemon that carries traffic regardless. Here `send` decides whether it starts.

**Fix.** `send` fails before the start unless the socket's run directory exists. `init relay` creates it, and a stopped relay keeps it. The limit remains for a library and a plain pipe.

**Cost.** If the socket is on a tmpfs, the daemon starts only after the relay's first start of a boot.

**Test.** `TestDaemonIsNotStartedWithAWrongSocketPath`.
