# The failure of a background process is charged to the wrong round, or to the wrong command

**Found by** two independent models, testing the sources and reproducing users' reports.

**Symptom.** A daemon's detached worker was killed with two unflushed events. That round included the relay without them, and the next clean restart lost its round instead.
A process that had never had the daemon's output did the same, even a child that `send` had inherited from a container's entry point.

**Cause.** `send` kept the first failure of any of its children, and looked at it only after the command's exit.

**Fix.** [The supervisor](../send-supervisor.md) has only the command's descendants. It reports each failure at once, with the process ID, and `send` declares a loss then. A failure after the daemon's exit still prevents
the last heartbeat. A dead process no longer shows its descriptors, so the supervisor looks at each new child while it runs. It exempts one that has neither the output nor a pipe as its standard output.

**Cost.** An orphan that lives for under 0.2 s, or whose descriptors are hidden from the supervisor, is taken for a writer.

**Tests.** `TestCrashOfADaemonsWriterBreaksTheChainAtOnceAndNotAtTheExit`, `TestFailureOfAProcessWithoutTheOutputCostsNothing`.
