# A round needs positive evidence that its sources ran

**Replaced** by [event streams](event-streams.md). The need for positive evidence, and the margin of 0.25 s, still hold.

Batch mode now has gaps too, [once the relay has had a daemon](bugs/batch-mode-hides-lost-daemon.md).

## Problem

v0.1.0 took time without a source for time without events, and judged completeness by clocks. Real binaries published totals that verified and lacked most of a relay's traffic:

| Fault, in rounds of 15 s | Events | Published |
|---|---|---|
| The daemon restarts with a wrong socket path | 6,015 | 1,603 |
| The daemon is first pointed at the socket late in a round | 5,613 | 1,203 |
| After a reboot, the daemon restarts once before the relay is up | 5,613 | 2,406 |
| A smoke test with `kalcount send`, and no daemon | 6,015 | 0 |
| One of two daemons crashes, and returns without the socket | 12,030 | 6,015 |
| Reboot with the clock 3 h behind, then a correction | 6,015 | 3,609 |
| The clock steps 7 s ahead | 6,015 | 3,207 |
| A revert to a memory snapshot | 8,100 | 4,000 |

Each is now an exclusion in `internal/relay/coverage_test.go` or `clock_test.go`, beside the healthy cases that must still count.

## Rule

A round counts if its gaps and its clock error add up to at most `max_source_gap`. A gap is time in which fewer sources ran than the round needs. Known losses and crashes cost the round at any size.

| Part | What only it catches |
|---|---|
| Gaps | The first four faults |
| The remembered number of sources | The fifth |
| The [clock error](clock-error.md) | The last three |
| Taking back the cursor of a source that has ended | A clock that jumps a day ahead and back, whose cursor covered later rounds with zeros |

## Measuring a gap

| Option | Outcome |
|---|---|
| Whole ticks that no source closed | A goodbye and a hello each claim up to a second that they did not run. Restarts of 1.8 s count as zero, however many. |
| The same, without the goodbye's tick | Right on average, but three restarts of 0.5 s can count as 3 s. |
| Arrival times, where a goodbye or hello arrives inside its own tick | Exact. But a workload of v0.1.0 stops a source for 2 s, which takes a few milliseconds more, and expects it to count. |
| Arrival times, less 250 ms once per round | The error does not grow with the number of restarts. But the [promise check](promise-check.md) found a relay included with a gap of 4.016 s and `max_source_gap = "4s"`. |
| The same, but the 250 ms only without the key | A declared limit is exact while the relay runs. A line that waits for the relay hides up to a second, and the default of a day has a margin that nothing needs. |
| **Times that the source states, and a default limit of at least 2.25 s** | Exact also while the relay is down or paused. The margin remains only in rounds under 225 s without the key, for v0.1.0's workload. |

A source of v0.1.0 states no times, so its late goodbye, or [a hello after an interruption of the relay](bugs/late-hello-hides-gap.md), covers its whole tick, and can hide up to a second. Rounding the other way would make the limit exact, and exclude a reboot of 1.85 s
that v0.1.0 promises to count; the arrival time did that too. The slack does not grow with the restarts in one downtime, because a daemon that cannot deliver its ticks leaves a whole gap.

A gap is not final, because a daemon that has buffered its ticks may yet connect. The relay gives up only once a connected source has waited for its answer for half a grace period (1 to 10 s),
so that "not counted" is true when it is said. Sources count as simultaneous only while they are connected together: by ticks alone, the two IDs of one daemon after a backward step would raise the number for good.

## Rejected options

These were v0.1.0's, or were weighed for it.

| Option | Outcome |
|---|---|
| A source that ran for 600 ticks is a daemon, and its goodbye covers only its round | It missed the round of the fault itself, short runs and a second daemon. `kalcount send` had to renew its ID to stay below the limit. |
| Exclude every round without a source | It publishes one bit per round about a source that runs only when it has events. That is why batch mode exists, and why the operator declares it. |
| A field in `hello` alone | Sources of event protocol 1 have none. `batch` exists only to make a mistake fail early. |
| Record the start of rounds whose ticks came before their descriptor | It closed one simulated trace, took three corrections, and missed a change of `round_duration`. Such a round now has a gap, or the source was told that it is not counted. |
| Ignore empty ticks in a gap, or limit the length of an `end` range | Inclusion would show load. |

## What the tally learns

A status request says whether the relay expects to report each round, so that operators can see a round fail while it can be saved. In continuous mode that adds the time of a failure to an exclusion
that is published anyway. In batch mode the time would show when the relay had events, so the flag is never set. A batch relay's first enrollment after a crash does show when its first source came.
