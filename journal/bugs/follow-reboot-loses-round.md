# A reboot in the manual's order cost a follower's round

Found by an independent model, testing the clients.

**How it showed.** The daemon stopped first, and then the follower and the relay got SIGTERM together. The relay was excluded for a source without a goodbye.

**Cause.** The follower says goodbye after 2 s of silence, and the relay closed its socket at once.

**Fix.** A hello can state `stop_timeout_ms`, which every shipped sender sets to 1 s. A relay that is stopped serves such a source until the end of its stream, or that timeout.

At first only the follower set it, so a daemon on the socket that got SIGTERM together with its relay still lost the round. The relay also stopped waiting at any later heartbeat, which a daemon writes while it drains its traffic, so no timeout lasted over 1.5 s.

**Not chosen.** Ordering the units fixes only systemd, and only for operators who edit theirs. A goodbye as soon as the daemon closes the log still races with the relay's stop.

**Cost.** A relay with a running source needs 1 s longer to stop, during which it counts.

**Test.** `TestStoppingRelayWaitsOnlyForASourceThatMayBeStoppingToo`.
