# A reboot in the manual's order cost a follower's round

Found by an independent model, testing the clients.

**How it showed.** The daemon stopped first, and then the follower and the relay got SIGTERM together. The relay was excluded for a source without a goodbye.

**Cause.** The follower says goodbye after 2 s of silence, and the relay closed its socket at once.

**Fix.** A hello can state `stop_timeout_ms`, which the follower does. A relay that is stopped serves such a source until its goodbye, that timeout, or a covered tick that shows that it goes on.

**Not chosen.** Ordering the units fixes only systemd, and only for operators who edit theirs. A goodbye as soon as the daemon closes the log still races with the relay's stop.

**Cost.** A relay with a running follower needs up to 3 s longer to stop, during which it counts.

**Test.** `TestStoppingRelayWaitsOnlyForASourceThatMayBeStoppingToo`.
