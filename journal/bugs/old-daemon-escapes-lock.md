# Open: the daemon of a killed `send` can escape its lock

**Found by** an independent model, testing [the supervisor](../send-supervisor.md).

**Symptom.** `send` is killed, its daemon carries traffic into the next round in spite of SIGTERM, and that round includes the relay with 12 of 24 events. It takes one further condition:

- the supervisor is killed too, and the daemon has closed its unknown descriptors;
- the run file was replaced during that run; or
- the next daemon produces its own stream.

**Cause.** Nothing holds the lock, it is on the old inode, or nothing looks at it.

**Fixed** are two other cases: the kill of the supervisor alone, and a plain pipe as the successor.

**Not built.** A lock on the output's own description would last exactly as long as a writer, but only `/proc/locks` would show it, where any local user could forge one.
The replaced file needs the supervisor to follow the client's new run, and the last case a further rule for every producer.

**What to do.** Let the service manager end all of a unit's processes before a restart, as systemd does.

**Test.** `TestDaemonWithoutItsLockOutlivesBothKilledProcesses`, expected to fail.
