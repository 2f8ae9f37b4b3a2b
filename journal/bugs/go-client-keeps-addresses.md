# The Go client left the text of addresses in its daemon's memory

**Found by** an independent model, testing the clients.

**Symptom.** After a round's result, 6 of 8 daemons that had only called `SendGuardConnection` still had the text of one or two addresses.

**Cause.** The client formatted and checksummed events on the caller's stack, with signals enabled. A signal saves the registers where nothing overwrites them. The erasure test allowed 16 addresses for that.

**Fix.** The client formats an address, and computes each checksum, within `confine.Run`. That runs on a goroutine of its own, because it would grow the stack of each caller to 64 KiB.

**Regression**, found by an independent model. Within that goroutine the compiler no longer inlined the buffer's iterator, whose closure left each frame's size in the daemon's heap.
The offsets now stay within the buffer's own method (`TestVisitOfUnflushedBytesLeavesNothingInTheHeap`).

**Limit.** What a daemon passes to the client has been in its own registers and stack: the line of `Send`, or the binary address. A signal just before the call leaves the same copy as one within it, whatever the client does.
So the client erases only what it derives itself, and copies a given line without `confine.Run`.

**Cost.** `SendGuardConnection` takes 6 µs in place of 0.15 µs, by a benchmark of one caller with a log.

**Test.** `TestClientErasesReleasedBuffers` now sends signals throughout, and allows no address.
