# A run file's time gave the event rate after an overflow at a paused relay

**Fixed** by [event streams](../event-streams.md). The run file is written only when a run starts. Test: `TestEventThatDoesNotFitBreaksTheChainAndLeavesTheRunFile`. The rest of this entry describes event protocol 1 and its tests.

**Found by** an independent model, testing the fixes to the sources.

**How it showed.** A relay was paused until a Go source's buffer overflowed. The buffer's size, the mean event size and the time from the pause to the run file gave the event rate within 2%.

**Cause.** A regression of [the file for an attempt without a welcome](unaccepted-connection-hides-crash.md). The client reconnected at the overflow to declare the gap, and the paused relay did not welcome it.

**Fix.** After a discard, the connection ends only once its current write has returned. A paused relay blocks that write, so the source keeps its welcomed connection until the relay resumes or dies. Every attempt without a welcome still creates the file.

**Not chosen.** Omitting the file for a reconnection that the source has caused. The relay may have read the disconnection, or restarted, before it stops accepting, and a crash would again pass for downtime.

**Cost.** The hello that declares the gap follows up to one more write.

**Still open.** A loss, such as an expired `BlockTimeout`, still reconnects at once, because its hello revokes ticks that the relay may already have, and a delay could let it report them. Delaying it has not been tried. A batch job has no run file, so that concerns only a daemon that sets `BlockTimeout` against the option's advice.
By the code, an overflow with no blocked write also reconnects at once. That takes a forwarder whose ticks are held for that long, or one tick that exceeds a `BufferBytes` smaller than the socket's buffer.

**Test.** `TestOverflowAtAPausedRelayCreatesNoRunFile`; expected to fail: `TestBlockTimeoutAtAPausedRelayCreatesNoRunFile`.
