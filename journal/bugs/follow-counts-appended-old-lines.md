# Old lines that reach a followed log like new ones count again (open without numbered heartbeats)

Found by an independent model, testing the fix of [a replaced log](follow-recounts-replaced-log.md).

**How it shows.** An operator appends an old log to the followed one, moves a fresh directory with a filtered copy into place, or fills the log from a pipeline that has finished reading seconds earlier. Those lines count again, and the relay is included.
A copy that takes over 2 s is noticed only when it ends, so one across a round's boundary costs only the later round.

So does an editor's save that keeps one event, which is like a per-line writer's first, or whose read preceded the follower's start or a rotation.
Comparing with every earlier file would catch the last, but logrotate's `compress` reads one at each rotation, which would then exclude every job with common events.

**Why no rule helps.** Lines have no ID and no time, and equal events are common. A daemon that appends an event a second time makes the same system calls on the log as a program that repeats the first.

**Tried.** [One rule](follow-copy-rule.md) catches the copies that editors, filters and `cp` save in place of the log. [Numbered heartbeats](follow-unflushed-buffer.md) end the bug for a daemon that writes them, from the first one that the follower reads.

**Tests.** `TestOldLinesThatAreAppendedDoNotCountAgain` and `TestSaveOfOneEventOrOfAnEarlierFileIsALoss`, expected to fail.
