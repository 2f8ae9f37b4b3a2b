# The black-box promise check

**Problem.** Tests that share code or an author with the roles share their assumptions. `tests/promises` was written from the requirements and the docs by
models that did not read the roles' source, and drives only the binaries. They read the product only to find the cause of a violation.

With v0.1.0 the check passed thousands of rounds while ordinary mistakes gave wrong totals. Its truth was what sources had sent, and its scenarios avoided what the
threat model exempted: it crashed a source only after its first welcome, and never failed a source together with its relay.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| The truth | what a relay acknowledged; what a source sent; what a daemon handled | The last. A daemon goes on handling events with a wrong socket path or clock. |
| Exactness under real noise | seeded noise; a statistical bound; huge values | Huge random values. Seeded noise needs another binary. Sigma is below 100 and an event at least 2^20, so a limit of 9 sigma misses none, and a lost event cannot cancel a repeated one. |
| The tolerance | a share of the total; a number of seconds | Seconds, with a bin per relay and second, so that the checker sees which are missing. A share would also hide a short loss of events that the relay did receive, which must cost the round. |
| `kalcount send` chooses its own ticks | avoid round boundaries; encode each event | Each event of a batch has its own base-4 digit. Batches cross boundaries freely, and an event in two rounds shows. |
| Liveness | expected outcomes per scenario; derived from the faults | Both. Random scenarios and other machines need the derivation. It is conservative, so scripted scenarios pin their outcomes too. |
| Replicated collectors | separate rules; reduce to the rules of one node | A collector has a fault only while two of its nodes have one. One node's fault then permits nothing, and no rule is written twice. |
| Wrong clocks | `libfaketime`; a time namespace; the test network's launcher; a build overlay | An overlay that adds an offset to `time.Now`. Go reads the vDSO directly, a namespace shifts only the monotonic clocks, and the launcher is not the shipped command. It recompiles the standard library, so no default scenario uses it. |
| Reasons | look for a name; judge each clause | Each clause against the faults. An unknown clause is a violation, so that a new wording cannot disable the check. |
| Ports of stopped nodes | a range below the ephemeral one; a bound socket that does not listen; a network namespace; a loopback subnet per network | A subnet. The range was already below the ephemeral one, and other test programs took its ports. A bound socket does not stop a listener with `SO_REUSEADDR`, and a namespace needs privileges. |
| Full disks | a small tmpfs; the test network's failpoints; `RLIMIT_FSIZE` | The limit. It needs no privileges, acts on a running process of the shipped binary, and also fails overwrites, like a full copy-on-write disk. |
| Alerts | read the rules; run Prometheus; `promtool` on a scrape | The last scrape, held for an hour. The rules wait longer than a scenario lasts, and their own tests have invented series. |
| Partitions | firewall rules; proxies | A proxy per link, through each node's own network file. It needs no privileges and can drop one direction. |
| The default set | all scenarios, in waves; one wave | One wave of 8. A network of single nodes takes 0.1 cores, and one with three nodes per collector 0.3. The 35 scenarios of v0.1.0 took 379 s on 2 cores. |

Two controls show that the check can fail. Its own tests edit a valid record in over 120 ways, and require exactly the expected promise to fail, or none. With real processes,
`TestCheckFindsWrongTotal` hides a gap of 6 s behind `source_mode = "batch"`.

## Findings with protocol 2

The first runs were on loopback, on 5 cores of a shared machine with the nodes on a tmpfs, while the product still changed. They had 829 rounds, of which 654 were published, 4,110 faults and 29 random seeds.
Many scenarios lose their round on purpose. The 48 combinations of a fault and a phase at one node of every collector published all 144 rounds with every relay.

| Finding | Cause | Outcome |
|---|---|---|
| **One wrong total.** A clock was 7 s ahead at a clean stop, and was corrected before the start. A round that began in between had 7 s of the previous one's events. | The relay charged its offset only to the rounds that had started at the stop, and a source of v0.1.0 does not report a step. | Fixed: the checkpoint holds the offset. `clock_corrected_while_stopped` |
| **Two wrong totals.** The clock stepped 7 s ahead and back, both while the relay was stopped. | Without `step_ms` the forward step is a range of empty ticks, like a stall, and the lead at the resume was within the allowance. | Not fixed: no relay can know of it. A source that sends `step_ms` gets its relay excluded: `clock_ahead_only_while_down`. Random scenarios avoid the case for sources of v0.1.0. |
| No reason said whom the tally had missed. | After the expiry the tally signed a second observation without its failed polls, which superseded the first. | Fixed. The check `observer-named` is new: that of true clauses had passed. |
| With 16 sockets for 80 relays, or 160 descriptors for 200, a wiped tally excluded 5 and 12 healthy relays. | Probably a lack of CPU, as with v0.1.0: about 20 other networks shared the cores. | Not fixed. The first passes on quiet cores; the second was not repeated. |
| A relay that receives nothing over a round's end is excluded, although its report would arrive. | It must read the collectors' time before it seals. | Intended. `relay_misses_its_confirmation` now drops answers only after that reading. |

### The whole check

Each ran once with `-extended -first-seed 1000 -seeds 24 -rounds 8 -concurrency 120`, on a tmpfs and 24 cores that other tests shared.

| Commit | Scenarios | Rounds | Published | Faults | Wrong totals | Violations |
|---|---|---|---|---|---|---|
| 8f604da | all 357 | 1,007 | 793 | 3,856 | 1 | 12, in 3 scenarios |
| c0f8a76 without fc80377 | 70: those three, all seeds, and those of clocks, gaps, copies and old disks | 320 | 308 | 2,281 | 0 | 0 |

- **The wrong total** (seed 1012): a relay was included with a gap of 4.016 s. A declared `max_source_gap` now has [no margin](coverage.md#measuring-a-gap).
- Nine violations: another program took the port of a stopped keeper, which could not start again.
- Two: nodes reported `redundancy_lost` for a moment, probably rightly. The test process, which holds the links' proxies, had made no read of one of them for 7 s.

A temporary model of v0.1.0's source in the simulation gave 6 wrong totals in 4,200 schedules of relays' clock steps and restarts. In one the relay had seen the step before the round's descriptor,
which is fixed. In five the clock was corrected while the relay was down or paused. Charging every such downtime would exclude healthy relays, and judging ranges of empty ticks would show load.

## A second reading

Another model listed the promises afresh, before it read this check or the product. Nothing had added a node, moved one to a new address, restored a collector, filled a disk, used the Go client
under faults, or read metrics and alerts. A second node failed only 5 s after the first had rejoined, whereas the runbook says "once `status` shows no problem". About 90 scenarios now do these.

| Finding | Cause | Scenario |
|---|---|---|
| **A lost round**, and an excluded relay, when the clock of one node of every collector stepped ahead | A collector voted on the time with its first fresh sample. | `clock_of_nodes_*` |
| **Lost rounds** when another node failed right after a clean `status` | Neither the tally nor a keeper reported a node that answered but had not joined yet. The window is short on loopback: the first run passed all nine scenarios. | `rejoin_*` |
| A relay was excluded when `kalcount send --continuous` started during its pause | The wait for the first connection counted as a stall. | `sources_and_relays_fail_together_piped` |
| One partitioned node raised a critical alert | The rule trusted a node that reached none of its siblings. | `alerts_of_partitioned_nodes` |
| With its clock 3 h behind, a relay said that a confirmed round would not count | The headline took the oldest round that had not ended by that clock. | seed 2001 |

All are fixed, and none gave a wrong total. A daemon built with the Go client of v0.1.0 passed 13 scenarios of relays' faults in one run.

Two violations were the checker's. It required every relay of a tally that returned without its disk 5 s before the expiry (seed 1006), which the manual does not promise. And the new check of false alarms
refused `no_descriptor` while a description really waited, for up to two timeouts, on a node that had just gone silent.

## Wide runs with protocol 2

All 448 scenarios ran once per commit, with `tests/promises/run-wide.sh` on 32 cores. Each run had 1,276 rounds, 4,610 faults and no wrong total.

| Commit | Published | Failed scenario | Cause |
|---|---|---|---|
| 9ea75ab | 1,058 | `runbook_replace_after_a_wrong_address`: two rounds lost | [Two commands signed one version](adding-nodes.md). Fixed. |
| | | `concurrent_resubmissions_suspended`: a relay excluded | Probably its 50 copies exhausted their key's rate and connections. **Open.** |
| b2c3916 | 1,060 | `rejoin_after_replace_elsewhere_in_report`: two rounds lost | `status` was clean until the first poll of a tally node's new address. Fixed. |
| | | `five_tally_nodes`: a false `round_key_lost`, twice | Not diagnosed. **Open.** |
| c8954cf | 1,061 | None | |

Each failure showed in one run of the three, so the clean run does not show that the open ones are gone.

## Breakdowns, changes and audits

**Problem.** The check had one measurement and one roster, and never changed either. It read disks only after the last round, and only for vectors. Filters, intervals, roles, grouped distinct counts, audits,
approvals and successors had been tested by their authors, and not together with faults. A model that wrote none of them listed their promises from the manual; the [table](../tests/promises/README.md#promises) has each with its check.

| Question | Options | Choice and reason |
|---|---|---|
| The truth of a breakdown | its own tolerance for gaps; the seconds that the tick bins show | The latter. Every new statistic reads the same events, so none needs a tolerance, and a gap that one has and another lacks is a violation. |
| Which files a round used | parse the descriptor; trust `status`; make each version visible in the totals | Visible: each roster omits another relay, and each measurement renames a statistic. The checker needs no binary format, and all rosters have the same thresholds. |
| A successor | a set of collectors per round; keep the leaving one out of the record | The latter, which changes no rule. It is stopped after its last round, so later results prove the change. The price is that it has no faults. |
| Finding a relay's count | a vector of multiples; the exact values | Exact values of a pooled statistic, in a prime unit. The tick bins are per relay and public by design, so they cannot serve. Results and timestamps resemble about 40 such numbers per network, of which 3 in 1,000 equalled a count. A fixed threshold of five would fail by chance with 128 relays, so it follows from the density of the counts. |
| A liar | alter its report; let its daemon send huge values | The daemon. It needs no failpoint, and the spoiled total must still be exact. |
| Slow links | `tc`; a shared rate in the proxies | The proxies. The test machine has no `netem`, `tbf` needs privileges, and `tests/links` has real TCP. |

All runs were on 3 cores of a shared machine, with the nodes on a tmpfs, while the product still changed.

| Run | Scenarios | Rounds | Published | Faults | Wrong totals |
|---|---|---|---|---|---|
| The earlier check: the default set and 14 seeds | 26 | 174 | 144 | 1,981 | 0 |
| Scripted scenarios, with repeats | 41 | 156 | 153 | 293 | 0 |
| 16 change seeds; in 7 of them the cores had no idle time | 16 | 128 | 90 | 1,556 | 2, by [the probe's dates](#the-two-wrong-totals) |
| 12 further change seeds, with idle time, half as many faults of relays, and the corrected probe | 12 | 84 | 80 | 744 | 0 |

The last row had no violation. Its results adopted 16 files, withheld a role 8 times and listed a blocked relay 17 times, and 96% of the groups' 95% intervals held the truth. No scan found more counts than chance explains.
The new scenarios are not in the default set, because the limit on a small group's error has no proven probability of a false failure.

| Finding | Evidence | Outcome |
|---|---|---|
| **Slow links amplify the collectors' traffic.** | With three nodes per collector, a result of 108 KB and 1 Mbit/s per node, where `plan` states 0.97, a tally node sent 2.2 MB per round instead of 0.4 to 1.1. Without any fault, results fell behind until rounds were `unconfirmed` for a while. With single nodes failing on overloaded cores, a replicated network lost 7 of 8 rounds. An idle keeper node sends 24 KB/s, which `plan` does not count. | [Fixed](bugs/hedging-slows-transfer.md) without faults, and [open](bugs/slow-links-delay-results.md) with them. |
| A blocked relay's `status` says that the round will count. | It learned of the block only when its report was refused. | Fixed. The check of `status` excuses only a block that is new. |
| `status` said at a round's start that a wrong clock would exclude the relay, and the round included it exactly. | The round was described while that clock was a day ahead. Seen once. | Reported, not diagnosed. |
| A relay did not report in the 11 s after a restart of the tally, and some nodes served results over 10 s late. | Only on the overloaded cores. | Not diagnosed. A network with breakdowns now counts for more of `-concurrency`. |

Wrong guesses:

- One second of a piped daemon counted in the next round, which made two totals wrong. The probe dated its events, then appended them to the record, and only then wrote them. On overloaded cores that can take over the remaining 0.65 s. The write now comes first.
- A revert of a daemon's memory within a frame gives a wrong checksum, and the relay's `error` is then correct.
- The first throttled tally had 40 kbit/s, because the sketches were left out of the reports' size. Its reports would have taken until the expiry, where the manual promises nothing.

### Restored scenarios

After they had failed, the scenarios were weakened: collectors' links from 1 to 4 Mbit/s, the throttle from 5 to 14 KB/s, half as many faults of relays, and an excuse for the `status` of a blocked relay. The last row of runs above has those values.
Another model has restored all four. The throttle of 14 KB/s stays as a further scenario.

### The two wrong totals

The files of that run were deleted, so another model reproduced it. Four networks with piped daemons shared one core with eight busy processes and up to seven busy goroutines of the test. Half of the relays had the old order of the probe, and half the new one. Both logged the time at which each write began.

| Probe | Writes | Bins checked | Wrong by the probe's dates | Wrong by the times of the writes |
|---|---|---|---|---|
| Old: date, record, write | 4,480 | 3,072 | 20, in 6 of 48 rounds | 0 |
| New: date, write, record | 2,985 | 3,840 | 0 | 0 |

The wrong totals looked like those of seed 42008: a round's last second was in the next round, and the relay was included. Each such write had begun 0.3 to 1.1 s after the boundary, so `kalcount send` had dated it correctly. The old probe had waited for the mutex of the record file.
Two runs under lighter load, one with seed 42008, had 67 results and no wrong total. The original run itself cannot be proven, since it has no times of writes; the record now has `write_duration`.

### A blind scanner

Once a relay's files had a checksum in each sector, the scanner for unmasked counters could find no vector in them: a sector holds 63 words, and it needs a run of 64. For some file sizes it also took the checksums of blank sectors for counts. It now removes the checksums first.

## A third reading

Another model, which wrote neither the product nor this check, compared the check with the manual, and reviewed the changes that had made tests weaker.

### A gap of 4.000848 s

Seed 70006 once reported an included relay that lacked 4.000848 s, with a `max_source_gap` of 4 s. Its record was lost. The violation showed again in 7 of 12 runs of that seed, always at relay-4,
whose clock is 3 h behind from 0.08 s before a boundary until 3.97 s after it. The daemon notices the correction at its next heartbeat, which is at 4 s plus the latency of its timer.
So four seconds' events, the last at under 3.3 s, count in the previous round. The relay computed 4.000 or 4.001 s, and was included or excluded accordingly.

**No total was wrong.** The checker added up the intervals between a daemon's events, which measures the jitter of the first and the last timer, and not the cut.

**What the relay can exceed.** It requires `early + late + uncovered <= max_source_gap`. The missing time and the foreign time are each at most the true value of that sum, and delays of readings only raise the computed one.
It truncates each heartbeat to 0.1 s, which hides whether an event has triggered it. So a gap can look up to 0.1 s shorter per run, as the manual states. Whole milliseconds add under 3 ms, and under 1 ms per run.

The first version of this argument had only the milliseconds, and a review accepted it. Seed 90031 then included a relay whose daemon was away from 0.318 to 4.395 s, which the relay took for 4.000 s.
The checker now rounds each run's end down likewise, but not its start. It thus allows half of the manual's 0.1 s on average.

The old measure had two more defects. It left out the time after a run's last events, up to a second. And it added up a relay's daemons, although each has its own allowance.

| Option | Verdict |
|---|---|
| A margin for the timers' jitter | Jitter has no bound under load, and the missing second stays |
| From the first to the last missing event | Sound, but up to two seconds looser |
| The true start of each frame and the end of each run, per daemon, with the rounding above (chosen) | Depends on no timer |

| Test | Old measure | New measure |
|---|---|---|
| Seed 70006 | False violations in 7 of 12 runs | In 0 of 3 |
| That clock fault alone, 8 times per run | In 8 of 8 runs | In 0 of 3 |
| A relay that is altered to allow 0.3 s more, and 20 gaps of 4.1 s | 5 found | 20 found |

At exactly the limit, `status` can be wrong in both directions, because its prediction and the decision differ by that millisecond. The check of `status` reports this, and has no excuse for it.

### A clean stop under SIGSTOP

[Two testers](checking-event-streams.md#alarms-that-were-no-findings) each saw a paused relay log a clean stop before they resumed it. Their launchers and logs are lost, so the cause cannot be proven. Each candidate was tried on a paused relay:

| Candidate | Outcome |
|---|---|
| SIGTERM alone, as to a reused process ID | The relay stays paused, and stops after SIGCONT |
| The launching thread exits, with `Pdeathsig` SIGTERM | The same |
| The launching thread exits without it, or another member of the process group exits | Nothing |
| A wrapper exits that leads the relay's own session | Nothing |
| **A wrapper exits that leads the relay's own process group** | The group is orphaned, the kernel sends SIGHUP and SIGCONT, and the relay stops cleanly at once |

Only the last needs a paused process, which would explain why no running relay was reported to stop. Both testers used time namespaces, and the second `strace`; either can leave a wrapper. The product sends no SIGCONT.
`tests/harness` has no such wrapper, since `prlimit` executes its command. It sends SIGTERM through a process handle, and fails `stays-up` on any exit that it has not caused.

### Weaker tests

| Change | Finding | Now |
|---|---|---|
| An extra grace period for a round that withholds a role | It also applied to an overlapping role, for which the tally does not wait, and to rosters that the round could not have used | Only for a role below its threshold, in a roster that the round can have |
| 13 relays instead of 10, when overlapping roles came to be withheld | No scripted scenario reached that rule | `breakdowns_overlapping_roles*` is on both sides of its limit, and fails if the rule is removed |
| A surge's fifth round was checked only if the surge's estimate was at least half of the truth, and a sixth round was added | The sixth round changes none of the others. But the fifth had no limit in up to 3.5% of the runs. The original limit of 20% failed by chance in 4 of 30,000 simulated runs, all with estimates under 20% | That limit applies again from 30% on, which leaves out 6 runs in 10,000 |
| `breakdowns_slow_links` | Its rates and times are the original ones, with three more relays. Only the loss of its first round, with every report, is expected | Unchanged |

### Added checks

`send --continuous -- COMMAND`, which the manual recommends, had run under no fault of a relay: it is now the variant `_supervised`. A batch with an event of an interval must fail and cost the round. A disputed relay must have had a second run.
Backups are searched for round keys, checkpoints and audit records. The scanner had read no relay's `/metrics`, and no number in the scientific form that metrics have.

### Runs

Each scenario ran once per row, with the nodes on a tmpfs, on up to 6 cores of a shared machine. The longest stall of the test process was 0.9 s. For 7 minutes of the last row, a simulation shared its cores.

| Commit | Scenarios | Rounds | Published | Faults | Wrong totals | Violations |
|---|---|---|---|---|---|---|
| 4cacacfe | All 484 scripted ones, and 32 seeds from 80000 | 1,516 | 1,252 | 6,286 | 0 | 79, in 7 scenarios |
| 7dfeb209 | 28 even seeds from 80100 | 224 | 195 | 2,148 | 0 | 1 |
| b266a820 | 7 replicated seeds with slow links | 56 | 44 | 873 | 0 | 66, in 5 scenarios |
| e22e36f8 | 142 scripted ones | 367 | 312 | 855 | 0 | 0 |
| 9fd471c2, after the last change of behavior but for fixes | 142 scripted ones, and 39 seeds from 90000, of which 7 have slow links | 680 | 573 | 5,122 | 1 reported, 0 by the manual | 18, in 6 scenarios |

| Scenario | Violation | Cause |
|---|---|---|
| `nodes_paused_in_vote` | A node served no result for 40 s after a pause of 13 s | The product's. [Fixed](bugs/pause-exhausts-http-budget.md). |
| Seeds with slow links: all but 9 violations of the first row, all of the next two, and 15 of the last | Late results, lost rounds, two excluded relays, `redundancy_lost` | The product's. Partly [fixed](closing-priority.md) since, and partly [open](bugs/slow-links-delay-results.md). |
| Seed 90019, with and without changes | `status` gave up a round that counted | The product's. [Fixed](bugs/repeated-heartbeat-reported-as-break.md) since, and tested only by unit tests. |
| Seed 90031 | The reported wrong total: a gap of 4.077 s | The checker's: it lacked [the manual's rounding](#a-gap-of-4000848-s). The corrected one accepts the same record. |
| `audit_names_a_liar` | `nodes_differ` within 1.3 s of an edit of `blocked_relays` | The checker's: the manual specifies it. It is now allowed for the settle time. |
| `set_changes_after_forecast_untimed`, in two variants | A paused relay was included, and exact | The scenario's: it still assumed a source of v0.1.0. It is deleted, and its twin now requires that inclusion. |

## Findings with v0.1.0 that still shape the scenarios

| Finding | Scenario |
|---|---|
| Two processes resumed one checkpoint, and the idle one's report was included | `relay_copies_after_goodbye` |
| A source that started in a round's last second was missing from an included relay | `source_starts_at_round_end` |
| `status` predicted inclusion for a vector that the tally would refuse | `relay_enrolls_again_after_start` |
| A relay logged its exclusion from a round that included it | `relay_repeats_its_report_after_the_vote`, `relay_resumes_old_checkpoint_after_its_report` |
| A tally with 64 file descriptors and 80 relays exited | `tally_open_file_limit_64` |
| A relay with a suspended connection missed a late revision | `late_revision_suspended` |
| A flipped bit in a TLS record's length stalled a relay for 50 s | `link_*` |
| Reasons named healthy keepers, and a collector's late return [excluded healthy relays](reasons-of-lost-rounds.md) | `outage_*`, `late_return_*` |

## Wrong guesses

- Round key files were assumed to be named by round ID. The erasure check's positive control failed until it parsed Unix times.
- The probe chose a batch's bin by the wall clock, and reused one after a backward step on [separate machines](several-machines.md). It now takes bins in sequence, and readers and daemons keep time by the monotonic clock.
- Overload proves nothing. With 104 networks on one disk, 107 of 150 scenarios failed, by lost rounds and late erasures, and none by a wrong total. Another run exhausted the process IDs.
- Expectations for outages assumed votes that the protocol does not allow: no keeper votes before keeper 0, and a restarted one only after it has reached the others.
