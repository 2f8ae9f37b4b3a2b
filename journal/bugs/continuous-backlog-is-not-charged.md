# `send --continuous` counted a backlog below `--max-lag` without declaring it

Found by an independent model, testing the clients. It is the rest of [a fixed bug](continuous-counts-pipe-backlog.md).

**How it showed.** With `--max-lag 15s`, 13 s of the previous round's events counted in the round of the start, at a `max_source_gap` of 2 s.

**Cause.** Only a backlog older than `--max-lag` had a consequence.

**Fix.** A younger one is declared as a stall from the pipe's access time on, which the relay charges across a round's boundary.

**Cost.** One reconnection at such a start.

**Test.** `TestContinuousDeclaresTheAgeOfItsBacklog`.
