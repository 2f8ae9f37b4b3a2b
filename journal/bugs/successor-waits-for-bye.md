# A source's next ID waited for a bye that waited for it

Found by two independent models, testing the clients and clocks.

**How it showed.** A source changes its ID at a clock step, and a follower also when heartbeats begin or end. In a keeper's outage or after the relay's downtime, a healthy relay was then excluded for a gap.
In batch mode it was included with 42 of 187 events.

**Cause.** The next ID connected only after the `bye` of the old one. The relay withholds that while the round awaits keepers, or has a gap, which only the next ID could fill.

**Fix.** Each ID has a connection of its own, in the Go client and the Python example. It connects once the earlier goodbyes have been written. An ID that waits for that keeps a [run file](unseen-run-passes-for-downtime.md).

**Not chosen.** Connecting all IDs at once lets the relay take two of them for two daemons after a backward step. Sending the next hello on the same connection needs a relay that knows it.

**Cost.** Each ID that awaits its bye holds one of the relay's 64 connections.

**Tests.** `acceptGoodbye` in the client's tests expects the successor's hello before it sends the bye, as in `TestClockStepEndsTheSourceAtItsOldTime`.
