# The test network: truth, failpoints and threads

All figures are from one 32-core virtual machine that other jobs kept between a third and fully busy. They show causes, and are no benchmark.

## Where the truth comes from

The oracle needs each relay's true counts, because it learns the included set only afterwards.

| Option | Cost |
|---|---|
| Sources count as they send | 8 bytes per counter, relay and round (104 MB per round at 6,500 x 2,000, derived), a set of clients per relay, and counting inside the measured phases |
| An event is a pure function of relay, round and index; sources record index ranges | about one range per relay and round; the oracle generates the events again after the last round |

The second was built; the first was not. It also makes a machine's record small, so `host` and `check` need no channel between machines. Source faults act on the
client and its connection inside the source process, because a real SIGKILL would destroy the ranges.

## Where a fault lands in a phase of milliseconds

A failpoint in each target cannot fire "kill all keepers while voting": keeper 1 is asked only after keeper 0 has voted. The tally drives voting and releasing, so
the one failpoint is on its outgoing requests, and holds every node in the phase. Enrolling and reporting are held in the targets.

## Process IDs

The first run of 6,500 relays in 650 processes started 6,500 mask workers at once, reached 31,320 threads, and exceeded `kernel.pid_max` (32,768). Every program on
the machine then fails to fork. With one worker at a time per process the peak was 14,054 threads. A later run failed again while other jobs held over 13,000 threads,
so `run` now adds the threads in use to its estimate and refuses to start.

Collectors time out on each other while hundreds of relay processes are runnable. Running relays at nice 10 was tried once: 2,039 of 6,500 had enrolled after 10 s,
against all of them in 4.8 to 9.6 s in earlier runs, but under a different load. With no gain shown, it was removed.

## A wrong guess about second copies

The oracle first took every report of a second copy of a relay to be empty. A copy also resends the report that the original had saved, which has the original's events.
That gave false alarms in 2 of 306 single-fault workloads. A copy's report now counts as empty only if the copy created the vector itself.

## Profiles

`--profile` is off by default because the profiler's signals and its final write fall into measured runs. Its cost has not been measured.
