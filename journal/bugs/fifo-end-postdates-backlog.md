# A pause of `send --continuous` at its FIFO's end postdated the next backlog

Found by a model, reading the fix for [a pipe's old contents](continuous-counts-pipe-backlog.md).

**How it showed.** `send` was paused across a round's boundary after its daemon had closed the FIFO, and the restarted daemon wrote meanwhile. The next `send` counted those events in the later round.

**Cause.** `send` set the FIFO's access time to the time of that call, which can be later than bytes that it has not read.

**Fix.** It reads the clock, checks that the FIFO is still empty, and sets that time.

**Cost.** Only the FIFO's owner can set a given time. For another user the time of the last read remains, which can only cost a round.

**Test.** `TestEndOfAFIFODoesNotDateTheEventsOfItsNextWriter`.
