# A pipeline that started across a round's boundary moved events

**Found by** an independent model, testing the fixes to `send`.

**How it showed.** A daemon with numbered heartbeats started 0.3 s before a boundary, and `send --continuous` just after it. The rounds had 186 of 188 and 202 of 200 events.

**Cause.** A backlog under 0.5 s was not declared, and a heartbeat cannot date a line to before the source's first tick. Only the follower declared that case.

**Fix.** In both forwarders, a run that has begun before the current tick is an undated backlog at any delay (`advanceTick`).

**Cost.** Such a start costs both rounds.

**Test.** `TestRunThatPrecedesTheFirstTickIsAStallFromItsOwnTick`.
