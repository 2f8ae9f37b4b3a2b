# A stall that ended in a round's last second moved its backlog into the next round

**Found by** an independent model, testing the fixes to `send`. Another, testing the clients, found it separately: a followed daemon was killed 0.9 s before a boundary, and the next round had 331 events for 318.

**How it showed.** `send --continuous` was stopped for 10 s, until 0.9 s before a round's end. That round was lost, as it should be, and the next was included with up to 15,000 events for 10,000.

**Cause.** There were two. The welcome after the loss opened the next tick at once, so the rest of the lost second went in the next round. The relay charged that as a lead of under a second, which is right only for a source without a backlog.
And a timer declared `send` caught up whether or not its reader had drained the pipe.

**Fix.** A lost tick stays open, and discards events, until the source's clock leaves it. After a stall, `send` gives its reader 100 ms before it declares that it has caught up, so the stall includes that time.

**Failed attempt.** A reader that polls the pipe and makes the marks itself needs no such time. But `poll` reports no end for a FIFO that has never had a writer, so `send` would have covered time without a daemon, and `O_NONBLOCK` would reach a daemon that shares the open file.

**Cost.** A stall of over 0.5 s is 100 ms longer. Sources of earlier releases still move up to a second of events after a discard, which counts against `max_source_gap`.

**Test.** `TestWelcomeMovesNoEventOutOfALostTick`, `TestOnlyAStallDelaysThePipesNextMark`, `TestSourceMovesNoEventOutOfADiscardedTick`.
