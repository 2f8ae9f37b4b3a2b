# The Python `close` confirmed events after a cancellation

**Found by** an independent model, testing the clients and `kalcount send`.

**How it showed.** After a cancelled `close`, or a shutdown that cancelled all tasks, `close` returned True at once. Its 100 events were in no total.

**Cause.** The cancellation ended the connection's task, and `close` took the absence of tasks for success.

**Fix.** A stream that remains without a bye is a loss: `close` logs it and returns False. It does not restart the task.

**Cost.** None.

**Test.** `TestCloseFailsAfterACancellation` in `examples/python-source`.
