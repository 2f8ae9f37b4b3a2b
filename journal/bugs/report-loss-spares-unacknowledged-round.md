# `ReportLoss` spared the round of an unacknowledged tick

Found by an independent model, testing the clients.

**How it showed.** While the tally was paused, a daemon lost 100 events 2 s before a round's end and reported that 1.5 s after it. The relay was included without them, although `ReportLoss` promises to cover every unacknowledged tick.

**Cause.** A hello declared a loss only by `acknowledged`, which concerns the ticks after the relay's cursor. The cursor is ahead while acknowledgments are withheld.

**Fix.** The hello names the first unacknowledged tick in `lost_from`, and the relay gives up the rounds from there on. `ErrBlockTimeout` does the same. A forwarder states none, because it closes only ticks that it has verified.

**Cost.** One optional field. A loss costs every round that has an unacknowledged tick.

**Tests.** `TestReportLossNamesTheFirstUnacknowledgedTick`, `TestLossInAnUnacknowledgedTickCostsItsRound`.
