# One heartbeat dated a whole stall

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** `send` was stopped from 0.25 s before a round's boundary to 1.3 s after it. The first heartbeat after the boundary was 0.85 s late. The relay was included with 208 and 192 events instead of 200 and 200, for a pipe and for a log.

**Cause.** `MarkCaughtUp` took a stall for dated if its last heartbeat, or the one before the stall, was in the first half of its second. Neither need be the one at the boundary.

**Fix.** `AdvanceTick` counts the consecutive seconds since the last mark that have a heartbeat in their first 100 ms. Only that part of a stall is dated, and the rest is declared undated. This replaces the pipe's own check for a second without a heartbeat. [Events before such a heartbeat](stall-moves-events-before-heartbeat.md) still move.

**Cost.** A stall across a boundary now costs both rounds if the daemon was paused too, as with its whole machine, or had exited. Exempting a backlog without events would publish that it had none.

**Test.** `TestStallIsDatedOnlyIfTheInputMarksTheStartOfEachSecond`. Its predecessor expected a heartbeat before the stall to date it.
