# The Python `close` reported a loss for ticks before the first event

**Found by** an independent model, testing the clients and `kalcount send`.

**How it showed.** A daemon started before its relay's first round. Every event was in the total, but `close` returned False.

**Cause.** `_run_connection` took any uncounted `ack` for a loss.

**Fix.** As in the Go client, an uncounted `ack` is a loss only from the first event's tick on.

**Cost.** None.

**Test.** `TestUncountedTicksBeforeTheFirstEventAreNoLoss` in `examples/python-source`.
