# A daemon that needed over 5 s to stop cost the round

Found by an independent model, testing the clients.

**How it showed.** After SIGTERM to `daemon | kalcount send --continuous`, `send` gave up after 5 s, and the daemon's next write failed.

**Cause.** A constant timeout, also in `--follow`, and in the wait for a relay that is restarting.

**Fix.** `send` waits for the daemon until the service manager kills it, `--timeout` expires if it was given, or a further SIGINT comes. It cuts the wait for the relay short only once everything has been written to it.

**Cost.** Stopping `send` alone, beside a running daemon, no longer ends after 5 s.

**Test.** `TestContinuousWaitsForASlowDaemon`.
