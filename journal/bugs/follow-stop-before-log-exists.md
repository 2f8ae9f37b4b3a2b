# A follower that stopped before its log existed let a batch relay report zeros

**Found by** an independent model, testing the clients.

**How it showed.** The follower stopped, and in the next round a job created the log with 30 events. The relay was included with 0.

**Cause.** A clean stop left no [log run](stopped-follower-reports-zeros.md) for a log that had never existed, to spare a mistyped path. The follower cannot tell that from a log whose first job has yet to run.
A first follower that could not open its log left none either.

**Fix.** Both leave a log run. Only a second follower of a log leaves none.

**Cost.** After a mistyped path, the relay is excluded until `kalcount reset-sources`, which `send` and `status` advise.

**Test.** `TestLogKeepsItsRunAfterAStopWhetherOrNotItExists`, which replaces a test that expected no run, and `TestFollowerThatCannotOpenItsLogLeavesALogRun`.

**Regression,** found by an independent model, testing the fixes to `send`. A second follower without access to the log's directory never reached the lock that refuses it. It left a log run in a [slot](followers-share-log-path.md) of its own, which excluded the relay from every later round.
A slot's file now begins with a hash of each directory on the log's path. A follower that fails leaves no run if a slot with a record has the deepest directory that it can see, so another container's log still gets one (`TestFailedStartLeavesALogRunOnlyForALogWithoutARecord`).
