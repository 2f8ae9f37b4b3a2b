# A stall moves the events that precede their second's heartbeat

**Fixed** by [event streams](../event-streams.md). A producer writes each second's heartbeat before that second's events, and a follower dates nothing. Test: `TestHeartbeatPrecedesTheEventsOfItsSecond`. The rest of this entry describes event protocol 1 and its tests.

**Found by** a model, fixing [a related bug](one-heartbeat-dates-whole-stall.md).

**How it showed.** A daemon wrote its heartbeats 0.45 s into each second, and `send` was stopped from 0.7 s before a boundary until 0.7 s after it. 4 of 4 relays were included with 204 and 196 events instead of 200 and 200.

**Cause.** An event has no time, and a heartbeat in the first half of a second was taken for that second's first line.

**Fix, in part.** Only a heartbeat in the first 100 ms of its second, one poll interval, dates a stall (`maxHeartbeatOffset`). Those relays are now excluded. The events before such a heartbeat still move.

**Failed attempts.** Both ended the wrong total on real processes.

- With a limit of 0, a stall of 0.8 s excluded every relay whose daemon writes the heartbeat first, and whose totals are exact. [Shorter delays](forwarder-stall-moves-events.md) would still move up to 0.5 s of events.
- A second was dated only if the backlog had no event before its heartbeat, since the previous one. After the same stall, both idle relays were included and both busy ones excluded. So the list of included relays published, without noise, whether a relay's count in that time was zero.

**Two executions.** A stall lasts from 100 s to 101.9 s, with a heartbeat of 101.1 s. The event before it was written at 100.9 s in one, and at 101.05 s in the other. The bytes and the file's times are the same.

**Cost.** A stall across a boundary now costs both rounds if the heartbeat is 0.1 s to 0.5 s into its second, as after [a pause that includes the daemon](pause-excludes-follower.md), or if a full pipe blocks the daemon until then. Both were exact before.

**Test.** `TestStallIsDatedOnlyIfTheInputMarksTheStartOfEachSecond`. `TestStallFilesAnEventBeforeAnEarlyHeartbeatUnderItsOwnTick` is expected to fail.
