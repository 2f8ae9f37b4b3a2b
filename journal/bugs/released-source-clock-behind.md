# A source without `now_ms` whose clock alone was behind moved events

**Fixed** by [event protocol 2](../event-streams.md). Version 1 is refused, and the uptime shows when a cut really was. Test: `TestSourceWithOtherClocksThanItsRelayIsExcluded`. The rest of this entry describes event protocol 1.

Found by an independent model, testing the clients. It is the rest of [a fixed bug](source-clock-behind.md).

**How it showed.** A source of v0.1.0 or v0.2.0 has another clock than its relay, as in a virtual machine that shares the socket. Its events count in the previous round, and the relay is included.

**Cause.** A source dates its ticks by its own clock, and those releases state no time with which the relay could compare its own.

**Fix.** Rule 2 makes a source close each tick at its boundary. Ten ticks in a row that arrive about a second apart, each late by the same 2 s or more, are taken for a lag and charged as a clock error. A backlog grows or shrinks, and is spared.
The lag is charged to the round of the first such tick too, and the relay does not seal that round while a lateness beyond `max_source_gap` is undecided.

**Why the rest stays.** Until then, a source that is 4 s behind writes the same lines at the same times as a correct one with a backlog of 4 s. Charging that would publish a busy source's load by its exclusion.
So a lag is missed if it is below 2 s, or if the source disconnects or falls silent within 10 s of its beginning. A batch is too short to show one.

**Cost.** A source whose backlog stays constant for 10 s is charged it, and delays the report by that long. A remedy would exclude the relay of every old source with a backlog.

**What an operator can do.** Update the source, or run it on the relay's clock.

**Tests.** `TestSteadyLagOfASourceThatStatesNoTimeExcludesTheRound`, `TestLagThatBeginsJustBeforeTheEndExcludesTheRound`, `TestBacklogOfASourceThatStatesNoTimeIsNoLag`. `TestLagOfASourceThatStatesNoTimeIsNoticed` is expected to fail.
