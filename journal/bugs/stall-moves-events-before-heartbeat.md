# A stall moves the events that precede their second's heartbeat (open)

**Found by** a model, fixing [a related bug](one-heartbeat-dates-whole-stall.md).

**How it showed.** In a unit test only: an event of 101.2 s precedes a heartbeat of 101.4 s, within a stall from 100 s to 101.9 s. It is filed under tick 100, and the stall is dated. At a round's boundary, up to 0.5 s of events move.

**Cause.** An event has no time, and a heartbeat in the first half of a second is taken for that second's first line.

**Fix.** None was implemented. The input is the same if the event was written at 100.9 s. A lower limit than 0.5 s would reduce the error without removing it, and exclude more daemons that do write the heartbeat first.

**Cost.** None for a daemon that writes each second's heartbeat before its events, as the example does.

**Test.** `TestStallFilesAnEventBeforeAnEarlyHeartbeatUnderItsOwnTick` is expected to fail.
