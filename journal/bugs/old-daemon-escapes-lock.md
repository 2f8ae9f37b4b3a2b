# The daemon of a killed `send` could escape its lock

**Found by** an independent model, testing [the supervisor](../send-supervisor.md).

**Symptom.** `send` was killed, its daemon carried traffic into the next round in spite of SIGTERM, and that round included the relay with 12 of 24 events. It took one further condition:

- the supervisor was killed too, and the daemon had closed its unknown descriptors;
- the run file was replaced during that run; or
- the next daemon produced its own stream.

**Cause.** Nothing held the lock, it was on the old inode, or nothing looked at it.

**Fix.** While the old daemon runs, the run file names its run. Every producer already checks that file before each heartbeat, and takes another run in it for a second daemon, so none needs a new rule.
The supervisor writes the run back five times a second, by path. In case it is killed too, `send` records the process IDs and start times in the name of an empty file.
The next `send` reads that record before each heartbeat, and the relay writes the run back whenever it checks its run files.
It does so once more after the daemon's end, because an independent model showed a wrong total from a daemon that ended between a round's start and the next check.

**Not chosen.** A lock on the output's own description would last exactly as long as a writer, and `/proc/locks` would show it. But a daemon whose workers lock their standard output would then hang.
SIGKILL as the parent's death signal is cleared by a change of the user, like any other.

**Regression**, found by an independent model. The relay's unit hides a `send` of its own user, which is not dumpable, and we took only EPERM from `kill` for a hidden process. A healthy daemon then looked orphaned. Only ESRCH now shows an end.

**Cost.** One empty file per running daemon. If both processes are killed, the chain of a producer other than `send` breaks up to 5 s after the old daemon's end. After both kills, a process needs the lock, the command's ID or one of the two groups to be noticed.
A relay that is stopped or paused [needed a further rule](stopped-relay-misses-old-daemon.md).

**Tests.** `TestDaemonWithoutItsLockOutlivesBothKilledProcesses`, `TestOldDaemonBreaksTheChainOfAnyProducer`, `TestDaemonThatEndsBetweenTwoChecksBreaksTheNextRunOnce`, `TestHiddenProducerIsNotTakenForAKilledOne`.
