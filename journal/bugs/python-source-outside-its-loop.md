# The Python `Source` lost the events of other threads and processes

**Found by** an independent model, testing the clients and `kalcount send`.

**How it showed.** With `send_event` in a forked worker, the relay was included with 0 of 28,483 events; from four threads, with 47,646 of 47,648. `close` returned True.

**Cause.** The class is for one event loop, but did not check that. A child appends to its own copy of the buffer, and no lock guards it against threads.

**Fix.** `send_line` raises `RuntimeError` outside the source's process and its event loop's thread, and the source [declares the loss](python-thread-check-hides-loss.md).

**Cost.** One `getpid` call per event.

**Test.** `TestSourceRefusesOtherThreadsAndProcesses` in `examples/python-source`.
