# Old lines that reach a followed log like new ones count again (open)

Found by an independent model, testing the fix of [a replaced log](follow-recounts-replaced-log.md).

**How it shows.** An operator appends an old log to the followed one, moves a fresh directory with a filtered copy into place, or fills the log from a pipeline that has finished reading seconds earlier. Those lines count again, and the relay is included.
A slow copy is noticed only when it ends, so one across a round's boundary costs only the later round.

**Why no rule helps.** Lines have no ID and no time, and equal events are common. A daemon that appends an event a second time makes the same system calls on the log as a program that repeats the first.

**Tried.** File events, the readers of the old file, and a comparison with its end catch the copies that editors, filters and `cp` save in place of the log.
Comparing the first lines fails, because each run of a daemon can begin alike.

**Test.** `TestOldLinesThatAreAppendedDoNotCountAgain`, expected to fail.
