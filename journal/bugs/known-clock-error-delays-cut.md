# The end of a known clock error was taken for a cut

**Found by** an independent model, testing the core.

**Symptom.** A machine was 60 s behind across a boundary, and was set right 6.5 s after it, with a `max_source_gap` of 8 s. The relay's `status` named the error. It was included in both rounds, and the first had 7 s of the second's events.

**Cause.** An error above the limit is not corrected, so the date crossed the boundary only when the clock was set. Only that cut's lateness was charged, and it fitted.

**Fix.** Such a heartbeat is no cut if the readings show that the previous one was past the boundary with an error above the limit, and that over a second of frames would move.

**Not chosen.** Cutting by the readings would keep both rounds, and let a lying tally move a cut by any amount.

**Cost.** The relay loses both rounds, as the manual has said.

**Test.** `TestConfirmedClockOffsetMovesNoEvent`, "beyond it until after the end".
