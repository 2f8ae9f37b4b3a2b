# A followed daemon that buffers its events loses them in a crash, as a gap

**[Fixed](end-of-pipe-passes-for-success.md).** It had been accepted as a proven limit, by this argument. `send` is not the writer's parent, and a clean restart must keep the round. The same holds for a batch on a plain pipe. The bound is the writer's buffer and not `max_source_gap`, because `send` writes heartbeats while events wait there.

**Narrowed** by [event streams](../event-streams.md). It now affects only `daemon | kalcount send --continuous`, where a crash and an exit give the same bytes and the same end of the pipe. A log has no `last` after a crash, and `send --continuous -- COMMAND` sees the exit status (`TestDaemonsCrashWritesNoLastHeartbeat`). The rest of this entry describes event protocol 1 and its tests.

Found by an independent model, testing the clients. It is the rest of [a fixed bug](follow-daemon-crash-uncharged.md).

**How it shows.** A daemon flushes only with each heartbeat, as the manual of v0.2.0 allowed, and crashes. Up to a second of events is missing. That time counts against `max_source_gap`, unless the daemon is back within 10 ms, but the relay is included.

**Cause, and two executions.** One daemon writes a heartbeat, has no traffic for 0.9 s, and exits cleanly. Another writes a heartbeat, buffers events for 0.9 s, and is killed. The log, its times and the file events are the same,
and the first restart must keep the round.

That holds for the bare heartbeat.

**Fix for other logs.** A numbered heartbeat has its sequence number in the run, the count of events since the previous one, and its time, and a run ends with one that has `last`. The follower holds each tick until the next heartbeat confirms it.
That shows a crash, a failed write, a skipped file and appended old lines, without file events. The count is per heartbeat, so that no line holds a relay's running total. A time is stronger than a run's ID: it shows a copy of a run that this follower has never seen.

The model test showed that a copy which begins with a recent last heartbeat can fit the chain, so a heartbeat must not precede its predecessor. A count cannot show a lost event and an appended one between the same two heartbeats.

**Cost.** With numbered heartbeats, a daemon's crash costs the round even if it had flushed everything, as any source's does. A remedy for bare heartbeats would cost the round at every clean restart.

**Tests.** `TestNumberedHeartbeatsShowEveryLossAndRepetition`, `TestRunFromBeforeTheStartIsNotCountedAgain`, `TestNumberedLogNeedsNoFileEvents`. `TestUnflushedBufferOfACrashedWriterIsALoss`, with no numbers, is expected to fail.
