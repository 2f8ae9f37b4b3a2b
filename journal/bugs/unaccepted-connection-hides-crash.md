# A connection that the relay never accepted hid a source's crash

**Found by** an independent model, testing the fixes to the relay's sources.

**How it showed.** A relay was paused before its enrollment, or in its start just after it had bound its socket. A daemon started, took events for 2 s and was killed, and so was the relay. After their restart the relay was included with about 170 of 188 events, with the Python source and with `send --continuous`.

**Cause.** A successful `connect` only reaches the listen backlog, but the sources created a run file only after a failed attempt. For Python that was a regression of [an earlier fix](python-startup-blocks-other-source.md). The Go client took events without a file once `Open` had timed out.

**Fix.** Only a `welcome` shows that the relay knows a source. Every attempt without one after 250 ms creates the run file, also for a reconnection or a later ID. The Go client waits at most half of `ConnectTimeout`, so the write begins before `Open` returns. A pipe's writer does not wait for `Open`, so its forwarder begins the write at once. Python's `Source()` cannot wait, so it sends its hello and then always creates the file. The relay ignores the file of a connected ID, which keeps the earlier fix.

**Not chosen.** Letting `Open` wait for the fsync beyond `ConnectTimeout`. That time is a forwarder's lag, so a slow disk would cost a healthy relay its round. If the disk is full, or blocks the file's creation until both have crashed, the source is [still forgotten](relay-crash-forgets-run-file.md).

**Cost.** One fsync in each `Source()` of a daemon, and one synced file at the start of `send --continuous` and whenever a welcome is late.

**Test.** `TestPipeForwarderHasARunFileWhileOpenWaits`, `TestOpenWithoutAWelcomeLeavesARunFile`, `TestRunFileExistsOnlyWhileAConnectionHasNoWelcome`, `TestSourceKeepsARunFileWhileItsReconnectionHasNoWelcome`, and `TestSourceSendsItsHelloAndLeavesARunFileBeforeItsFirstAwait`. The last replaces a test that forbade the file beside a listening relay, and still requires the early hello.
