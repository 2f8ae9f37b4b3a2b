# A tick from a clock that was ahead cost a batch relay a round at every later start

Found by an independent model, testing the core.

**How it showed.** Five rounds after one `send` under a clock a year ahead, a restart across a round's start lost that round.

**Cause.** `uncounted-tick` was limited to the present only in memory.

**Fix.** Once the collectors' time is known, the file is moved back too.

**Cost.** None.

**Test.** `TestUncountedTickOfAClockThatWasAheadCostsNoLaterRound`.
