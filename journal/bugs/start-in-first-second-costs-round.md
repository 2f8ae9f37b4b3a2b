# A daemon that started in a round's first second, before its forwarder, cost that round

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** The daemon started 0.4 s after a boundary, and `send` 0.9 s later. 4 of 4 relays were excluded.

**Cause.** A late heartbeat's stall began one tick earlier, for the events before it. A run has none before its first second.

**Fix.** A heartbeat of that second declares a backlog from its own tick (`advanceTick`).

**Cost.** None.

**Test.** `TestRunThatPrecedesTheFirstTickIsAStallFromItsOwnTick`.
