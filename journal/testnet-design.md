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

## A strict truth

The first oracle had three exemptions, and each hid a total that lacked traffic.

| Exemption | What it hid | Now |
|---|---|---|
| A source that was down had no events | a daemon that restarts without reaching its relay | The traffic continues unseen. The source counts those seconds. |
| An event belonged to the round of its tick | a clock step that moves traffic into another round | The source also counts the seconds that its client filed under another round than the true time's. |
| An included second copy of a relay had a true count of zero | a copy that reports in place of the relay with the traffic | Deleted. |

One option was to compare a total with the interval between the traffic with and without the allowed gap. That accepts any error of up to `max_source_gap` of the busiest relay's traffic, a
doubled tick for one. The oracle instead keeps the comparison exact, against what the clients filed, and bounds the seconds by which that differs from the truth, for each included relay.

A second copy of a relay loses its source before the next enroll window. One fault then tests both fencing rules: a conflict in the open round, and a forgotten copy that must win no later one.

## Replicated collectors

The supervisor cannot know which tally node coordinates a round, so the failpoints for voting and releasing are set on all of them, and the first to be reached starts the phase. A host that lacks
some of them uses the scheduled deadline. Waiting for its own node would never fire if another coordinates.

Two existing actions express a lost node: `wipe` without an end closes its connections, and `pause` without an end leaves them open and unanswered. A one-way partition could stall one direction of each
byte stream, but then no TLS handshake completes, and after one timeout it is a full partition. `direction` therefore selects connections by who opened them, which stays asymmetric.

Only hosts with a tally node download a result while the round closes. With 68 machines, each would otherwise take the result from the collectors in the phase that is being timed, and keep it in its record.

## Profiles

`--profile` is off by default because the profiler's signals and its final write fall into measured runs. Its cost has not been measured.
