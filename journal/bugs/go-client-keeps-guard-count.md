# The runtime's goroutine counter was the count of guard connections

**Found by** an independent model, testing the clients.

**Symptom.** One image of a daemon with the Go client gave 17,264 for 17,263 calls of `SendGuardConnection`. The goroutine IDs in a crash's trace show the same number.

**Cause.** Each call started a goroutine, so that `confine.Run` would not grow the caller's stack.

**Fix.** One goroutine per client runs those tasks, and the checksums too. A call allocates nothing.

**Cost.** One goroutine. Each event still wakes it, which the kernel's [counters of the process](process-counters-show-volume.md) can show.

**Test.** `TestGoroutineCountOfTheRuntimeDoesNotShowGuardConnections`.
