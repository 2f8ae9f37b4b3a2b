# A boot with a clock far ahead made a relay forget its rounds

Found by an independent model, testing clocks.

**How it showed.** The next round was lost as `conflict`. Two other models showed that a saved report was deleted too.

**Cause.** The first step dropped each round that had expired by the wall clock, before any reading of the collectors' time.

**Fix.** A round expires only in a run that has such a reading. A reading for the seal no longer counts once the clock is back before the round's end.

**Cost.** A relay that never reaches its tally keeps its masked rounds.

**Test.** `TestBootWithAClockFarAheadKeepsTheNextRound`, `TestBootWithAClockFarAheadKeepsASavedReport`.
