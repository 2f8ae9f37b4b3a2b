# Partly open: the failure of a background process is charged to the wrong round, or to the wrong command

**Found by** two independent models, testing the sources and reproducing users' reports.

**Symptom.** A daemon's detached worker was killed with two unflushed events. That round included the relay without them, and the next clean restart lost its round instead.
A process that had never had the daemon's output did the same, even a child that `send` had inherited from a container's entry point.

**Cause.** `send` kept the first failure of any of its children, and looked at it only after the command's exit.

**Fix.** [The supervisor](../send-supervisor.md) has only the command's descendants. It reports each failure at once, with the process ID, and `send` declares a loss then. A failure after the daemon's exit still prevents
the last heartbeat. A dead process no longer shows its descriptors, so the supervisor looks at each new child while it runs. It exempts one that has neither the output nor a pipe as its standard output.

**Remainder**, found by an independent model. The supervisor looked only at its own children, and only once. So a helper without the output was taken for a writer if it died before its adoption, or redirected its output later.
It now scans every descendant, until it has seen that one without the output. A former writer needs two such scans, because a program that fails can close its output just before it exits.

**Open.** A process that no scan has seen running, as one that lives for under 0.2 s or hides its descriptors, is taken for a writer. Its failure then costs the round or fails the job, and changes no total.
`producer &` and `hook >/dev/null &` that each fail at once leave the same exit status and no descriptors, but a tracer can tell them apart, so this is no proven limit. Faster scans only move the bound. A command that waits for its subprocess avoids it.

**Failed attempt.** The supervisor traced every descendant, and looked at its descriptors at its exit ([patch](../experiments/traced-subprocesses.patch)). That spared the hook. But a job with `cat missing &` then committed, because `cat` closes its output before it fails, which is a wrong total.
It would take a stop at each `close` too. `strace` also failed within the command, whose processes can have only one tracer.

**Regression**, found by an independent model. The scan first read the list of children of every descendant's threads. That took a whole core for a daemon with 3,000 threads, and at 8,000 it delayed the heartbeats until the relay was excluded.
It now lists `/proc`, and reads each process's parent once (`TestScanOpensNoFilePerThread`).

That version took a helper for no descendant for good if its parent exited between two reads, which cost 2 of 30 rounds at 100 helpers a second, as an independent model showed. Such a result is no longer kept (`TestAncestryThatAnExitedParentHasHiddenIsReadAgain`). It also [delayed the heartbeats](process-scan-delays-heartbeats.md).

**Cost.** A listing of `/proc` five times a second.

**Tests.** `TestCrashOfADaemonsWriterBreaksTheChainAtOnceAndNotAtTheExit`, `TestFailureOfAProcessWithoutTheOutputCostsNothing`, `TestSubprocessIsJudgedByItsLastDescriptors`, `TestSubprocessThatFailsAtOnceOrWithTheOutputFailsAJob`. `TestHelperThatFailsBetweenTwoScansWithoutTheOutputCostsNothing` is expected to fail.
