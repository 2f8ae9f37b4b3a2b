# Open: a batch that ends during the daemon's restart is told that it is uncounted, and can count

**Found by** an independent model, testing the sources and clients.

**How it shows.** A piped `send` ends during a clean restart of the daemon, within `max_source_gap`. It exits with 1 and `events were not counted`. The total has all its events.

**Cause.** `buildBye` answers at once, when the relay cannot tell a restart from a daemon's last stop.

**Remedies.** A counted bye after a recent daemon was built and undone, because it [confirmed events that were then lost](batch-without-daemon-is-told-counted.md).
Withholding the bye until the daemon returns was not built. A forwarder whose daemon has stopped is a batch source too, and would wait out its timeout at every shutdown.
An "undecided" answer, which every client would have to report, is left to try.

**Cost.** None, since no fix is in place.

**Test.** `TestBatchDuringADaemonRestartIsUncountedOnlyIfItIsNotReported`, expected to fail.
