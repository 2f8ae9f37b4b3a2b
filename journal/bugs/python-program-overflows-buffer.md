# The Python example overflowed its buffer with a large file

Found by an independent model, testing the clients.

**How it showed.** A valid file of 160 MB ended with "a tick was discarded from the buffer", and cost the round of the relay's daemon.

**Cause.** The program read as fast as it could, and the class discards above 64 MiB, as a daemon must.

**Fix.** The program waits until half of the buffer is free before each read.

**Cost.** It sends at most 32 MiB a second.

**Test.** `TestProgramWaitsForSpaceInItsBuffer`.
