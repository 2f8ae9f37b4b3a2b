# A source whose clock alone was behind moved events into the previous round

Found by an independent model, testing the clients. The threat model had listed it as unknowable.

**How it showed.** A source in a virtual machine was 12 s behind its relay. Events from 8 s after a round's end counted in that round, at a `max_source_gap` of 2 s.

**Cause.** Late ticks look like a backlog, and the relay charged only ticks that were early.

**Fix.** A hello states the source's time in `now_ms`. A hello can be late after a pause, so the relay refuses the first that lags by a second, and charges the lesser lag of two in a row as a clock error. Each closed tick can lower it.
A batch is refused at its first tick instead, because its goodbye may follow its hello.
If ticks stay 2 s later than that for 30 s, the relay asks for another hello, which shows a drift.

**Remainder.** [A source without `now_ms`](released-source-clock-behind.md).

**Cost.** One more connection attempt, 250 ms later, for a source whose hello has waited for a paused relay.

**Tests.** `TestSourceWhoseClockIsBehindExcludesTheRound`, `TestBatchWhoseClockIsBehindExcludesTheRound`, `TestSourceWhoseClockDriftsBehindExcludesTheRound`.
