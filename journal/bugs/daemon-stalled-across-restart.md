# The simulation expected a relay's inclusion although one of its two daemons was stalled across its start

Found by the simulation, in a range of seeds that had never run (5,007,846).

**How it showed.** A relay started while one of its two daemons was stalled. It gave up a round 7 s after that had begun, and the daemon connected 0.5 s later.

**Cause.** The checker took a stalled daemon for one that covers its time. To a relay that it has not connected to, it is absent. The protocol lets an absent source fill its gap only until another has waited 1 to 10 s for an acknowledgment.

**Fix.** In the checker: beside another daemon, a daemon that is stalled at its relay's start is absent until it can connect, if that takes longer than the relay waits.

**Not chosen.** Waiting longer keeps the other daemon's raw events in its buffer. Acknowledging them as counted would tell a `send` that its events count in a round that lacks a source.

**Cost.** None: the product is unchanged.

**Test.** `TestRestartedRelayWaitsForAnAbsentDaemonOnlyBriefly` pins the relay's rule.
