# A follower that stopped before its log existed let a batch relay report zeros

**Found by** an independent model, testing the clients.

**How it showed.** The follower stopped, and in the next round a job created the log with 30 events. The relay was included with 0.

**Cause.** A clean stop left no [log run](stopped-follower-reports-zeros.md) for a log that had never existed, to spare a mistyped path. The follower cannot tell that from a log whose first job has yet to run.
A first follower that could not open its log left none either.

**Fix.** Both leave a log run. Only a follower that is refused as the second one of its log leaves none.

**Cost.** After a mistyped path, the relay is excluded until `kalcount reset-sources`, which `send` and `status` advise.

**Test.** `TestLogKeepsItsRunAfterAStopWhetherOrNotItExists`, which replaces a test that expected no run, and `TestFollowerThatCannotOpenItsLogLeavesALogRun`.
