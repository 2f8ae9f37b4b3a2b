# A delay of `send` across a round's boundary moves events

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits)**, checked by a model that did not write the proof. Every read of a pipe has some delay, so either an event can move or no such relay is ever included. The proof requires a positive bound, and 0.5 s is a choice. The relay [applies it to rounded dates](rounded-date-extends-undated-delay.md). For `-- COMMAND`, a packet socket with `SO_TIMESTAMP` could date each write, but it would fail a daemon's large writes and its opening of `/dev/stdout`. The outcome is asserted by `TestStallOfAPipeFilesAnEventBeforeTheBoundary`.

**Narrowed** by [event streams](../event-streams.md). It now affects only `send --continuous` and adapters, whose input has no dates. `TestHeartbeatOfAStalledPipeSeparatesEarlierSecondsFromLaterEvents` checks the bound. The rest of this entry describes event protocol 1 and its tests.

Found by an independent model, testing the clients.

**How it showed.** `send --follow` or `--continuous` was stopped for 1.5 s from just before a round's end. About 1,000 events that the daemon wrote after the end counted in that round, and the relay was included.
Another model moved 70 of 200 events by pausing a `tee` between the daemon and its log.

**Cause.** A line has no time. The forwarder files its backlog under the tick in which it last caught up, and a late input under the tick in which it arrives.

**Fix.** A forwarder reconnects after a stall of over 0.5 s, and states it in the hello. If the stall is *undated*, the relay gives up the rounds on both sides of a boundary within it. The same holds for a pipe's backlog at the start, and for a numbered heartbeat that arrives over 0.5 s late and in a later second.
The exclusion does not depend on whether the backlog had an event, which it would publish.

A [numbered heartbeat](follow-unflushed-buffer.md) has a time, and the follower files the backlog after it under that tick. A daemon that begins each second with one, as the example does, loses no event to another round, so that stall only counts against `max_source_gap`.
A poll in which a second has ended is repeated before the clock is read (`TestStallWithinAPollMovesNoLine`).

**Failed attempt.** Charging every stall to `max_source_gap` left the totals wrong within that allowance.
Another independent model showed that one merged range cost two rounds after two harmless stalls in a relay's outage, so a hello now lists up to 17, and that heartbeats late in their second date nothing.

**Two executions.** The forwarder wakes a millisecond after the boundary. In one execution the daemon has written a line just before the boundary, and in the other just after it. The bytes, the file's coarse times and the file events are the same, so one of the two is misfiled.
Polling earlier would only move the error to the other side. A late input with numbered heartbeats is likewise noticed only by its next heartbeat.

**Cost.** Without numbered heartbeats, a stall or a pause of the machine for over 0.5 s across a boundary costs two rounds. One reconnection per stall, and the optional fields `undated` and `earlier_stalls`.
Ending the rest would exclude every busy relay from every round, because each poll has some delay.

**Tests.** `TestStallCountsAgainstTheAllowanceOnlyAcrossARoundBoundary`, `TestStallBelowMaxLagIsDeclaredAndEndsNoCoverage`, those of `client/dated_input_test.go`, `TestTimesInABacklogFileItsEvents`. `TestForwarderFilesAnEventOfAStallUnderItsOwnTick` is expected to fail.
