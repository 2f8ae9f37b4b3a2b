# A process's counters show the volume of events since its start

**Found by** an independent model, testing the clients.

**Symptom.** Root read the relay's exact input volume from `rchar` in `/proc/PID/io`, and the number of events from `syscr` of `send --continuous`, or from the Go runtime's count of its system calls.

**Cause.** Linux and the runtime keep totals for a process's whole life, which the process cannot reset. Other users cannot read them, because these processes are not dumpable.

**Fix.** The relay reads its socket with `recvmsg`, which Linux does not count.

**What remains is open.** Most of it is outside kalcount: a daemon that writes its events to a terminal, a pipe or a log has their exact size and number in its own `wchar` and `syscw`, whatever reads them, and every process has its CPU time.
`send` has the same totals as its daemon, or as its log's writer, and a follower keeps them beyond that daemon's exit. They cover the time since the process's start, so they give one round's count only in its first round.

**Not chosen.** Reading the terminal at fixed times would hide the number of reads, but not their bytes or the daemon's totals. The daemon would then block at each burst, and its writes would tear more often.
The follower could read with `splice`, which Linux does not count either, but its CPU time and the relay's would remain.

**Cost.** None.

**Tests.** `TestKernelKeepsNoTotalOfAConnectionsInput`, and `TestFollowersTotalsDoNotShowTheSizeOfItsLog`, which is expected to fail.
