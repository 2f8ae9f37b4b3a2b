# Partly open: a process's counters show the volume of events since its start

**Found by** an independent model, testing the clients.

**Symptom.** Root read the exact volume of events from `rchar` and `wchar` in `/proc/PID/io` of the relay and of `send`, and their number from `syscr` of `send --continuous`. A follower kept those totals beyond its daemon's exit and its log's deletion.

**Cause.** Linux counts the calls and bytes of `read` and `write` for a process's whole life, and the process cannot reset them. Other users cannot read them, because these processes are not dumpable.

**Fix.** No event, and no reply about one, passes through those calls. Both ends of the event socket use `recvmsg` and `sendmsg`, and `send` reads every input with `splice` and `vmsplice`. Linux counts none of the four.
A sandbox that forbids the last two gets `read`, and so the old totals.

**Not chosen.**

- A reader process that is replaced regularly. Linux adds a child's totals to its parent's: a shell whose child had read 5,000,000 bytes had an `rchar` of 5,031,001. Leaving it to process 1 moves the sum there.
- Mapping the log. The number of page faults is its size, and a truncation kills the reader.
- Reading the terminal at fixed times, to hide the number of wake-ups. The daemon would block at each burst, and its writes would tear more often.

**Cost.** A pipe per read. `send` took 2 million events from `cat` in 3.0 to 3.2 s through a terminal, against 3.0 to 3.3 s, and in 0.28 to 0.30 s through a pipe, against 0.20 to 0.27 s. Those are three runs each, without a relay.
`splice` does not set the access time of a FIFO, so a `send` that replaces another within 0.5 s now takes any data in it for an old backlog. That can cost a round which has just ended, and moves no event.

## The limit

An image of the machine still has totals that grow with the events: the daemon's own `wchar`, `syscw` and CPU time, and the machine's sums of those and of its network traffic.
They cover the time since the process's start or the boot, so they give one round's volume only in the first round, and no single bin.

Take two executions that differ only in the number of events. The daemon has carried the traffic and written the events before any code of kalcount runs, and the kernel has counted that where no other process can reset it.
So the two images differ whatever kalcount does, unless it ends the daemon and reboots the machine after each round, which would hit every healthy relay.

## Open

That proof does not cover the CPU time and the context switches of `send` and of the relay, which outlast a restart of the daemon. They could be made equal in both executions by spending at all times what the highest rate needs.
We have not built that. It takes a whole core of every relay, and would not hide the ratio of user to system time, or the machine's totals, which show the same volume.

**Tests.** `TestTotalsOfSendDoNotShowTheSizeOfItsInput`, for six forms of input, and `TestKernelKeepsNoTotalOfAConnectionsInput`. `TestCPUTimeOfSendDoesNotShowTheNumberOfEvents` is expected to fail.
