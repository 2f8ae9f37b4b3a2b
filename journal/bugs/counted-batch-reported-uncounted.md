# A batch that ended during the daemon's restart was told that it was uncounted, and counted

**Found by** an independent model, testing the sources and clients.

**How it showed.** A piped `send` ended during a clean restart of the daemon, within `max_source_gap`. It exited with 1 and `events were not counted`. The total had all its events.

**Cause.** `buildBye` answers at once, when the relay cannot tell a restart from a daemon's last stop. The clients took that answer for a final one.

**Fix.** An uncounted bye that is no revocation, after a counted acknowledgment of the last tick, means that the round is undecided. A batch job of the Go client or the Python source then reconnects, and asks for both again without resending an event.
The relay answers with a counted bye once the daemon is back. After `max_source_gap` it gives up the round, and the acknowledgment is uncounted. The round's seal waits for the next connection.

A counted bye after a recent daemon was built and undone, because it [confirmed events that were then lost](batch-without-daemon-is-told-counted.md).
Withholding the bye was not built. A forwarder whose daemon has stopped is a batch source too, and would wait out its timeout at every shutdown.

**Cost.** Such a job waits for the daemon, `max_source_gap` or its own timeout. After the timeout its error names the condition, and is not `ErrUncounted`. The seal follows an undecided bye by up to 5 s.
A source that does not ask again, such as one of v0.2.0, still takes the bye for a failure. So does a job that is [suspended from that bye until the round has closed](undecided-batch-fails-and-counts.md).

**Test.** `TestBatchJobRepeatsItsGoodbyeWhileItsRoundIsUndecided`, `TestProgramRepeatsItsGoodbyeWhileItsRoundIsUndecided`, `TestRepeatedGoodbyeOfABatchIsCountedExactlyIfItIsReported`, `TestSealWaitsForTheRepeatedGoodbyeOfABatch`.
