# Idle connections kept every peer from connecting to a collector

Found by an independent model, testing links.

**How it showed.** One unlisted address kept 6,000 silent connections to a keeper open. A restarted tally could not connect, and the round was aborted, in 3 of 3 runs.

**Cause.** Each connection held a handshake slot for 10 s. The server evicted only if no slot was released for a second, so its accept queue took longer than a client's timeout.

**Fix.** Once most of the slots' time is wasted, each new connection [evicts the oldest of the most frequent kind](../handshake-slots.md).

**Cost.** A table of up to 65,536 addresses of listed peers, in memory.

**Test.** `TestUnauthenticatedConnectionsKeepNoListedPeerOut`, `TestListedPeersBeyondTheSlotsAreNotEvicted`.
