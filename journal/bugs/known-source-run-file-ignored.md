# After two quick restarts of a relay, a daemon's crash passed for a gap

Found by an independent model, testing the clients.

**How it showed.** A relay stopped, started, and stopped again before its daemon had reconnected. The daemon crashed 8 s into the next round, and the relay was included with 1,308 of 1,782 events, at a `max_source_gap` of 10 s.

**Cause.** The short run stored its own start as the end of the disconnected source, and removed that source's run file.

**Fix.** A checkpoint stores a source as connected if it has been without a connection for less than the time that a reconnection takes.
A run file also moves the end of a known source to the present, and a source creates its file again at each failed connection.

**Cost.** A source's crash at most 5 s before the relay's stop costs each round of the downtime, as one during the downtime does.

**Tests.** `TestRunFileOfAKnownSourceShowsThatItHasGoneOn`, `TestRunFileThatARelayHasRemovedIsCreatedAgain`, `TestDaemonThatCrashesAfterTwoQuickRestartsCostsItsRound`.
