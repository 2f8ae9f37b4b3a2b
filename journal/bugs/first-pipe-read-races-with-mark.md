# A pipe's first lines could be handled after the mark that follows them

**Found by** a model, running the tests on loaded cores.

**How it showed.** `TestMarkOfAPipeFollowsItsBacklog` failed in 16 of 1,500 runs, at the first line. `send --continuous` could so close a tick before that tick's lines.

**Cause.** Every read but the first holds the mutex that a mark needs. The first did not, because it cannot wait in `poll`, which never shows the end of a FIFO that has had no writer. Between its return and the lock, the pipe looked drained.

**Fix.** The first read holds the mutex too, and does not block.

**Cost.** The input is non-blocking for one system call.

**Test.** The same one: 0 failures in 3,000 runs. It shows the race only by chance.
