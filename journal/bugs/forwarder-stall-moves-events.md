# A stall of `send` across a round's boundary moves events (open within `max_source_gap`)

Found by an independent model, testing the clients.

**How it shows.** `send --follow` or `--continuous` is stopped for 1.5 s from just before a round's end. Events that the daemon writes after the end count in that round.

**Cause.** A line has no time. The forwarder files its backlog under the tick in which it last caught up.

**Fixed part.** The relay did not know of such a stall, so the error came on top of `max_source_gap`, by up to `--max-lag`. A forwarder now reconnects after a stall of over 0.5 s, and states it in the hello.
Across a round's boundary the relay charges it to both rounds as a clock error.

A [numbered heartbeat](follow-unflushed-buffer.md) has a time, and the follower files the backlog after it under that tick. A daemon that begins each second with one, as the example does, loses no event to another round (`TestTimesInABacklogFileItsEvents`).
Another independent model showed that a stall within a poll still did, because the clock was read after it. A poll in which a second has ended is now repeated before that (`TestStallWithinAPollMovesNoLine`).

**Why the rest stays.** Pipes and bare heartbeats have no times. In one execution the daemon writes a line just before the boundary, and in another just after it, both during the stall and before a further line. The bytes, the file's times and the file events are the same,
so one of the two is misfiled. That holds without a stall too, for the fraction of a millisecond between the boundary and the poll. Polling earlier would only move the error to the other side.
Excluding both rounds would be exact. But every poll has some delay, a stall at midnight is common, and a clock error of the same size is accepted. An exact count needs the daemon to state the time.

**Cost.** One reconnection per stall.

**Tests.** `TestStallCountsAgainstTheAllowanceOnlyAcrossARoundBoundary`. `TestForwarderFilesAnEventOfAStallUnderItsOwnTick` is expected to fail.
