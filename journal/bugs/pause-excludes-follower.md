# A pause of a daemon and its forwarder across a boundary costs both rounds

**Found by** an independent model, testing recent fixes.

**How it showed.** Daemon, follower and relay were paused from 0.5 s before a boundary until 0.7 s after it. 6 of 6 relays were excluded from both rounds, although no event had moved.

**Cause.** The daemon's heartbeat is late, and [a late heartbeat dates no stall](one-heartbeat-dates-whole-stall.md).

**Why it is open.** That rule ended a wrong total, so it stays. No exception was tried. One remains: a stall during which no event was written moves none.

**Cost.** None, since nothing has changed.

**Test.** `TestPauseThatIncludesTheDaemonIsDated`, expected to fail.
