# A relay was included without the events that the Python `Source` had refused

**Found by** an independent model, testing the [fix for other threads and processes](python-source-outside-its-loop.md).

**How it showed.** A daemon created its source, and then ran the event loop in another thread. Each `send_event` in that loop raised an exception, which asyncio only logs, and the relay was included with 0 of 100 events. That was a regression. Calls from an executor whose exceptions were ignored had the same result.

**Cause.** The check compared with the creating thread, not the loop's. After a refusal the source still covered the time.

**Fix.** The thread that runs the source's loop may call it, as may the creating thread while the loop is stopped. A refusal sets a byte of shared memory, also in a forked process. The source tests it before it writes a tick, and then discards its ticks through the open one. The relay is excluded, and `close` returns False.

**Cost.** One page of memory per source. A refusal near a boundary can cost both rounds.

**Test.** `TestSourceFollowsItsEventLoopToAnotherThread` and `TestRefusedEventIsDeclaredLost` in `examples/python-source`.
