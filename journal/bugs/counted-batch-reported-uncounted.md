# A batch that ended during the daemon's restart was told that it was uncounted

**Found by** an independent model, testing the sources and clients.

**How it showed.** A piped `send` ended during a clean restart of the daemon, within `max_source_gap`. It exited with 1 and `events were not counted`. The total had all its events.

**Cause.** While a daemon was missing, `buildBye` answered a batch with `counted: false`, although the relay could still report the round, and its `ack`s said so.

**Fix.** If the relay has had all its daemons in this round or the previous one, a batch gets the bye that a daemon gets: counted, with the condition as its reason.
Withholding the bye until the daemon returns was not built. A forwarder whose daemon has stopped is a batch source too, and would wait out its timeout at every shutdown.

**Cost.** A batch that ends within `max_source_gap` after a daemon's last stop succeeds, like one that ends just before it, and the relay is then excluded. The checkpoint has one more field.
A relay without a recent daemon [still answers too early](batch-before-first-daemon.md).

**Test.** `TestBatchThatEndsDuringADaemonRestartIsCounted`, and `TestBatchIsUncountedIfNoDaemonIsRestarting` for the limits.
