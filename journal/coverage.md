# A round needs positive evidence that its sources ran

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
| Steps of the wall clock against the monotonic clock | The sixth, whose clock is right again at the seal |
| A reading of the collectors' time after the round's end | The snapshot, and a clock that stays wrong |
| A source's lead over the relay's clock, and taking back the cursor of one that has ended | A clock that jumps a day ahead and back, whose cursor covered later rounds with zeros |

## Measuring a gap

| Option | Outcome |
|---|---|
| Whole ticks that no source closed | A goodbye and a hello each claim up to a second that they did not run. Restarts of 1.8 s count as zero, however many. |
| The same, without the goodbye's tick | Right on average, but three restarts of 0.5 s can count as 3 s. |
| Arrival times, where a goodbye or hello arrives inside its own tick | Exact. But a workload of v0.1.0 stops a source for 2 s, which takes a few milliseconds more, and expects it to count. |
| Arrival times, less 250 ms once per round | The error does not grow with the number of restarts. But the [promise check](promise-check.md) found a relay included with a gap of 4.016 s and `max_source_gap = "4s"`. |
| **The same, but the 250 ms only without the key** | A declared limit is exact, and no file of v0.1.0 has the key. |

While the relay is down or starting it takes no arrival time (doing so excluded a reboot of 1.85 s), and a reboot can still hide up to a second at each edge.

A gap is not final, because a daemon that has buffered its ticks may yet connect. The relay gives up only once a connected source has waited for its answer for half a grace period (1 to 10 s),
so that "not counted" is true when it is said. Sources count as simultaneous only while they are connected together: by ticks alone, the two IDs of one daemon after a backward step would raise the number for good.

## Clocks

The error is the largest of the steps' total, the offset at the seal, and that offset less the steps. An offset ahead and one behind add up: the simulation found 5 s of other rounds' events with a limit of 3 s, after a step during a reboot. Time that the monotonic clock has missed against the collectors' is added, like a gap.
The first version lacked that term, and 1 of 2,000 simulated schedules of clock, disk and daemon faults had a wrong total: a clock that was 3 s ahead made up for a revert of 4 s.
The term also excludes relays from a round in which the collectors' agreed time jumps ahead by more than the allowance, which takes a majority of wrong clocks.

| Option | Why not |
|---|---|
| Check the offset apart from the gaps | Twice the allowance could be missing. |
| Add the offset to the steps | A step that stays is charged twice. |
| Charge a round only with the part of a step that lies in it | A correction from its last second hides a shift of the whole round. So does one after its end, while the tally is down. |
| Judge the offset at every status | It would exclude earlier, but a moment in which most collectors are wrong would exclude every relay. Statuses only feed `status`, the welcome and a clean stop, after which a correction leaves no trace. |
| Accept any reading whose round trip allows a right clock | A pause of 4 s hides an offset of 3 s. |
| Repeat until the round trip is short | A tally that is 2 s late in the burst would exclude everyone. One repetition was kept: with two, and 2.5 s per request, a report took over 9 s. |

A relay that is stopped sees no step. In 2 of another 2,000 schedules a wrong clock was corrected in that time, after the round's end, and the round passed. A source's hello now carries the size of the steps that ended its ID.
Taking any goodbye from the downtime for a step would have excluded a `kalcount send` that waits for its relay, and the system's monotonic clock shows only the net step within one boot.
A source of v0.1.0 has no such field, so the checkpoint holds the offset at the stop, and the resume charges it to the rounds that started in the downtime; the [promise check](promise-check.md) found that case.
A reboot has no source to tell. A run that never heard the collectors' time therefore passes its uptime on, and the next run charges the lesser of that and its apparent downtime. Charging the whole downtime excluded a relay that restarted twice within 3 s while cut off.

The reading is requested at the round's end, so it overlaps the wait for the sealing grid. A source that takes a new ID after a forward step leaves a gap too, so that step is charged twice.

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
