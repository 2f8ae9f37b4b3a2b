# A source that connected before the tally's first answer cost the round

Found by an independent model, following up leads.

**How it showed.** `send`, 0.1 s after a batch relay's start, sent no event, and the relay gave up the round.

**Cause.** Any hello after a round's start counted as a tick that preceded the descriptor.

**Fix.** Ticks that are not acknowledged are still at the source. When a descriptor comes late, the relay moves the cursors back and makes the sources reconnect. Only an acknowledged tick, or a revision, costs the round.

**Not chosen.** Sparing empty ticks would make inclusion show load.

**Cost.** One reconnection.

**Test.** `TestSourceThatPrecedesTheFirstStatusCostsNoRound`.
