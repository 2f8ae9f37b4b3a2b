# A followed daemon that buffers its events loses them in a crash, as a gap (open)

Found by an independent model, testing the clients. It is the rest of [a fixed bug](follow-daemon-crash-uncharged.md).

**How it shows.** A daemon flushes only with each heartbeat, as the manual of v0.2.0 allowed, and crashes. Up to a second of events is missing. That time counts against `max_source_gap`, unless the daemon is back within 10 ms, but the relay is included.

**Why no rule helps.** One daemon writes a heartbeat, has no traffic for 0.9 s, and exits cleanly. Another writes a heartbeat, buffers events for 0.9 s, and is killed. The log, its times and the file events are the same,
and the first restart must keep the round.

That holds for the bare heartbeat. A daemon that named its run, and wrote a last line at a clean exit, would make a crash visible; it could as well flush.

**What an operator can do.** Flush each event, as the manual now demands.

**Test.** `TestUnflushedBufferOfACrashedWriterIsALoss`, expected to fail.
