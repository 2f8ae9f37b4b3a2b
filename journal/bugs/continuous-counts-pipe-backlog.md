# `send --continuous` counted its pipe's old contents in the current round

Found by an independent model, testing the clients.

**How it showed.** A FIFO outlived `send`, which started again after a round's boundary. 280 events were published for 160.

**Cause.** Whatever the first read returned went into the current tick.

**Fix.** Bytes in the pipe at the start are an [undated stall](forwarder-stall-moves-events.md) since the pipe's access time, which is that of its creation or an earlier read. That costs the rounds only if a boundary lies between. `send` sets that time when its input ends.
The first version declared a loss after `--max-lag`, which another independent model showed to exclude a clean restart on a FIFO.

**Not chosen.** Declaring every backlog lost would cost a round at most starts of `daemon | kalcount send --continuous`, because the daemon can write first.

**Cost.** With a FIFO that has not been read since a round's start, an event in the few milliseconds between its opening and the start of `send` costs that round, and the previous one unless it is reported.

**Test.** `TestContinuousDeclaresTheAgeOfItsBacklog`.
