# Stalls at both boundaries of a round were charged by their maximum

Found by an independent model, testing the clients.

**How it showed.** `send --continuous` stalled for 1.7 s across a round's start and again across its end. The relay was included with a total that was 3.5 s of traffic off, at a `max_source_gap` of 2 s.

**Cause.** One maximum per round held the sources' leads, lags and stalls. That suits a constant lead, which loses events at one boundary only. A lag at the start with a lead at the end had the same mistake.

**Fix.** A round has one maximum each for a lead, a lag, a stall across its start and one across its end, and is charged their sum.

**Cost.** A stall that a source has merged across both boundaries counts twice.

**Test.** `TestSourceErrorsAtBothBoundariesAddUp`.
