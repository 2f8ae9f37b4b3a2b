# An empty tally describes a round too early

Found by the simulation, in 1 of 4,000 schedules.

**How it showed.** The keepers aborted a round as expired 3.6 s before its expiry, with 8 s rounds and correct clocks.

**Cause.** A replacement node of the tally counted as caught up for a future round before it had fetched any. It scheduled as in a new network, and asked for a key two rounds ahead. A keeper grants a key no lifetime for such a lead.

**Fix.** A tally's ledger without any round is caught up only if the keepers have announced none.

**Test.** `TestEmptyTallyAwaitsOneRoundBeforeItDescribesALaterOne`.
