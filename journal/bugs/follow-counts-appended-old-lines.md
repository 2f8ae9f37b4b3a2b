# Old lines that reach a followed log like new ones count again

**Fixed** by [event streams](../event-streams.md). Repeated frames are dropped, and a repeated event fails its frame's CRC. Tests: `TestCorruptLogBreaksTheChainAndLaterFramesCount`, `TestRandomSchedulesAreExactOrBroken`. The rest of this entry describes event protocol 1 and its tests.

Found by an independent model, testing the fix of [a replaced log](follow-recounts-replaced-log.md).

**How it shows.** An operator appends an old log to the followed one. Those lines count again, and the relay is included. So it is if the program that writes them passes one of [the three exceptions](follow-copy-rule.md) for a new file:
it restores a backup although the log has been empty at the follower's start and unread since; it keeps the file open for over 2 s, or the file is rotated within 0.1 s; or it fills an empty log with lines that it has read before the previous rotation or the follower's start.
A slow filter is noticed only when it ends, so one across a round's boundary costs only the later round.

**Cause, and two executions.** Lines have no ID and no time, and equal events are common. A daemon that appends an event a second time makes the same system calls on the log as a program that repeats the first.

**Tried.** One rule catches the copies that editors, filters and `cp` save in place of the log. [Numbered heartbeats](follow-unflushed-buffer.md) end the bug for a daemon that writes them, from the first one that the follower reads.

**Cost of a remedy.** Only refusing every log without numbered heartbeats would end it, which breaks the daemons that follow the manual of v0.2.0.

**Test.** `TestOldLinesThatAreAppendedDoNotCountAgain`, expected to fail.
