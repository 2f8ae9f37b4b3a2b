# `send --continuous` counted its pipe's old contents in the current round

Found by an independent model, testing the clients.

**How it showed.** A FIFO outlived `send`, which started again after a round's boundary. 280 events were published for 160.

**Cause.** Whatever the first read returned went into the current tick.

**Fix.** Bytes in the pipe at the start are a loss, unless the pipe's access time, which is that of its creation or an earlier read, shows that they are newer than `--max-lag`.

**Not chosen.** Declaring every backlog lost would cost a round at most starts of `daemon | kalcount send --continuous`, because the daemon can write first.

**Cost.** With a FIFO that has not been read for `--max-lag`, an event in the few milliseconds between its opening and the start of `send` costs the round.

**Test.** `TestContinuousDeclaresAnOldBacklogLost`.
