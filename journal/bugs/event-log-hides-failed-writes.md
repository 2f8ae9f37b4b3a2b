# `EventLog` dropped events that no heartbeat could report

**Found by** an independent model, testing the clients and `kalcount send`.

**How it showed.** A worker thread wrote after `close`, and the relay was included with 39 of 100 events. With a log that accepted no write, it was included with 0 of 100. The program saw no error.

**Cause.** `_write_line` suppressed every `OSError`. The follower detects a missing line only between a run's first heartbeat and its last.

**Fix.** A write error is suppressed only within a run. The constructor raises if heartbeat 0 is not written in full. After `close`, `write_event` appends its event outside the run, which the follower takes for a loss, and raises. `reopen_file` raises too, and a second `close` does nothing. The relay still [does not learn of a run that could not start](unwritable-log-hides-run.md).

**Cost.** A program that starts with a full disk gets an exception. An event after `close` costs the round.

**Test.** `TestEventAfterCloseRaisesAndIsALoss` and `TestRunDoesNotStartWithoutItsFirstHeartbeat` in `examples/python-log`.
