# `send --continuous` makes its daemon's FIFO non-blocking

**Found by** an independent model, testing the clients.

**Symptom.** With `exec 3<>fifo` for both processes, the relay was included with 33,861 of 60,000 events, without any fault.

**Cause.** `send` set `O_NONBLOCK` on its standard input. The flag belongs to the open file description, so the daemon's writes to a full FIFO failed, and stdio dropped whole events.

**Wrong guess.** The code knew of the sharing, and took restoring the flag at its exit for enough.

**Fix.** `send` polls before each read, and changes no flag. That costs one system call per read.

**Test.** `TestFIFOThatTheDaemonSharesKeepsItsFlags`.
