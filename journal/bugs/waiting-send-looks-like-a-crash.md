# A `send` that waited for the relay looked like a crashed source

Found by an independent model, testing the clients.

**How it showed.** A `send FILE` that gave up on a paused relay with "no event was sent" cost the daemon's round. Over 64 waiting commands kept each other from starting, with the same result.

**Cause.** A waiting command ended its connections without a goodbye: when it polled, and when it had got no welcome.

**Fix.** A batch job sends no tick until it has an event or the relay counts. Until then it ends each connection with a goodbye, which needs no welcome, and holds none between its polls. It sends its events under a new ID.

**Not chosen.** The relay cannot ignore a source that it has never welcomed, because a daemon buffers events meanwhile.

**Cost.** A job that has waited uses two of the relay's 16,384 source IDs.

**Tests.** `TestJobWithoutEventsSaysGoodbyeToAPausedRelay`, `TestWaitingJobEndsEachConnectionWithAGoodbye`.
