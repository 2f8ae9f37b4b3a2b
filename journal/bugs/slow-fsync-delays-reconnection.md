# A source synced its run file before it reconnected, which excluded a healthy relay

**Found by** an independent model, testing the fixes to the sources.

**How it showed.** A second daemon started while its relay was paused, with 3 s per fsync. After the pause the relay was excluded, with the Go client, the Python source and `send --continuous`.

**Cause.** The resumed relay refused the old hello and removed the run file. The source created and synced it again before its next attempt, and the other daemon's acknowledgment could not wait that long for a disconnected source.

**Fix.** No connection attempt waits for an fsync. Both sources create the file at once and sync it in the background. `Open` without a welcome still waits for the fsync, up to `ConnectTimeout`. Python's `Source()` waits up to 2 s for its first one, after its hello. A first version left that wait unbounded, and a 32 s fsync then excluded the relay.

**Cost.** One goroutine or thread for each file that is being synced. If the first fsync takes over 2 s, a Python daemon, like a Go one, takes events before its file would survive a [power loss](relay-crash-forgets-run-file.md).

**Test.** `TestSlowFsyncDelaysOpenButNoConnectionAttempt`, `TestBlockedFsyncDelaysNoReconnection`.
