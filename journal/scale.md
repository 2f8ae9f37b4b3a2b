# Growth from 650 relays, on separate machines

**Problem.** The target is 100,000 relays with a turnaround of at most 30 s, or twice the limit of the tally's link, and at most
2 GiB per collector. The first ten runs did not reach that size; [the later ones](#with-suspended-connections) did. The machines had a hard limit of 20,000 open files per process and refused
`ulimit -n 110000`. That leaves the tally 18,464 relay connections, so the largest regular run had 18,000 relays.

**Method.** 27 rented virtual machines of 8 cores (AMD EPYC, Linux, TCP BBR, MTU 60,000): one for the tally, one for each of 6 keepers,
and 20 for the relays. Traffic passed through tunnels on the machines' own cores, which drop packets in bursts, and processors can differ by a
factor of 2. The workloads were `hundred-thousand.toml` with fewer relays and shorter rounds: 2,000 counters, the sketch, 20 million events,
100 relays per process, and 3% killed in each of two rounds. At 650 relays, events, clients and relays per process were a tenth of that.
The commit was 8f75520 unless a change is named. Every run is listed, and a pair of figures is the two rounds.

**The link.** Plain TCP carried 429 MB/s into the tally's machine (80 connections, 7 samples of 1 s, 373 to 509) and 486 MB/s out of it
(6 connections). A relay sends 90.7 KB per round, so the limit is 1.3 s at 6,500 relays, 3.6 s at 18,000 and 21 s at 100,000.

## Runs

Times are seconds. CPU is milliseconds per relay and round, and memory is the peak in MiB. The tally's figures include serving each result to 27 machines.
Every round was published with exact counters.

| Run | Relays | Grace | Enroll | Report | Finalize | Turnaround | Tally CPU | Keeper CPU | Tally memory | Keeper memory | Excluded without a fault |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 650 | 3 | 0.31, 0.21 | 0.26, 0.22 | 0.13, 0.13 | 0.71, 0.56 | 2.75 | 1.37 | 53 | 32 | 0 |
| 2 | 6,500 | 5 | 1.09, 1.13 | 3.60, 3.15 | 0.26, 0.27 | 4.95, 4.55 | 1.53 | 0.55 | 264 | 53 | 0 |
| 3 | 18,000 | 10 | 2.32, 2.33 | 9.27, 9.41 | 0.51, 0.48 | 12.1, 12.2 | 1.47 | 0.44 | 604 | 95 | **84**, 0 |
| 4, profiled | 25,000 | 12 | 28.4, 55.9 | 26.2, 27.3 | 15.0, 15.7 | 69.5, 98.8 | 9.30 | 0.55 | 754 | 131 | **609, 766** |
| 5, low-water mark | 18,000 | 10 | 2.20, 2.23 | 8.23, 7.26 | 0.42, 0.39 | 10.9, 9.9 | 1.48 | 0.42 | 583 | 99 | **160**, 0 |
| 6 | 18,000 | 20 | 2.12, 2.12 | 14.8, 7.01 | 0.50, 0.48 | 17.4, 9.6 | 1.40 | 0.43 | 632 | 97 | 0 |
| 7, low-water mark | 18,000 | 20 | 2.31, 3.53 | 14.5, 6.55 | 0.48, 0.43 | 17.3, 10.5 | 1.49 | 0.44 | 671 | 102 | 0 |
| 8, the same with a random delay | 18,000 | 10 | 1.98, 1.96 | 6.77, 4.16 | 0.58, 0.38 | 9.3, 6.5 | 1.44 | 0.41 | 608 | 103 | 0 |
| 9, low-water mark | 6,500 | 5 | 0.88, 0.86 | 1.95, 1.96 | 0.23, 0.24 | 3.07, 3.07 | 1.42 | 0.49 | 260 | 62 | 0 |
| 10, commit 371b059 | 18,000 | 20 | 4.77, 1.88 | 6.31, 6.08 | 0.48, 0.47 | 11.6, 8.4 | 1.61 | 0.44 | 489 | 100 | 0 |

Runs 3, 4 and 5 failed the check for their exclusions. Runs 6 and 7 have a longer grace period to show when the last report arrives, and do not
replace those verdicts. Run 1 failed its `min_included_fraction` of 0.97, which was a mistake in the workload: 3% of 650 rounds up to 20 relays.

Run 10 passed the check. It adds the report spread (e5003c7) and the bound on unwritten enrollments (98265ea) to the low-water mark. It is a single run on
27 newly rented machines of the same kind, with no control run and no new measurement of the link, and 36 commits separate it from 8f75520.
Its differences from run 7 therefore cannot be assigned to these two changes alone. In its first round, 99% of the enrollments took at most 2.24 s; the cause of the 4.77 s maximum is unknown.

Up to 18,000 relays, CPU, memory, enroll and finalize grow linearly or less. The time of the last report does not, and the turnaround at 18,000 misses twice the link's limit.

## Incomplete reports held the budget

In run 3 the tally's machine was nearly idle for 2 s while its kernel held about 500 MB of received data. The 16 MiB budget admits about 100 reports, and a
report took its share once its header had arrived. After packet loss, the shares collected at relays that waited for a retransmission.

A relay's frame now waits, with `SO_RCVLOWAT` for at most 3 s in these runs and now a minute, until the kernel holds its payload or 96 KiB of it. At 18,000 relays the median report
time fell from 3.9 to 6.5 s (runs 3 and 6) to 2.5 to 2.7 s (runs 5 and 7). The maximum did not change. On loopback, three alternating runs of
`BenchmarkReportBurst` gave 133 to 162 us per report before and 142 to 163 us after. A larger budget was not tried: it would spend the memory that the budget saves.

## The last reports

In runs 1 to 7 and 9 all relays sent at the same instant, and the link dropped what it could not queue. One relay machine counted 7,001 retransmission timeouts by the end of run 3.
In run 5 no confirmed report took a second attempt, and the tally was almost idle during the tail. The last reports came in groups, near 5, 8 and 14.5 s,
which fits TCP's exponential backoff; no packet trace was taken. As a test, run 8 delayed each report by a uniform random time below 4 s in a scratch copy.
The last report then came after 6.8 and 4.2 s. A fixed delay would add to the turnaround of every small network.

A relay then delayed its report by a uniform random time below a spread, which at that commit was the vector bytes of the noise's honest count of relays, less 350 MB, at 170 MB/s,
and at most half the grace period. That is zero in a small network and about 3 s at 18,000 relays. The 350 MB and 170 MB/s are constants, and do not follow the tally's actual link.
In run 10 the last report came after 6.3 and 6.1 s, against 14.5 and 6.6 s in run 7. The median was 2.4 and 2.0 s, the 99th percentile 4.9 and 4.3 s,
and no confirmed report took a second attempt. Both rounds would have fitted a 10 s grace period, but none was run with it.
A tail of about 3 s past the spread remains, and the turnaround of 11.6 and 8.4 s still misses twice the link's limit, 7.2 s.

## Above the limit on open files

Run 4 had more relays than connections, so they took turns. The tally's machine used over 7 of its 8 cores for almost the whole run, and TLS handshakes were 55% of
the tally's profile. Whatever closes a relay's connection, the relay reconnects within seconds to hold its status request, even when it has nothing to send.
Totals stayed exact, but 2.5 to 3.3% of the running relays were excluded. Taking turns is therefore no way to reach 100,000. The systemd unit sets `LimitNOFILE=524288`.

## Memory

Before the bound, the tally peaked at 583 to 671 MiB with 18,000 relays. In run 3 it held 348 MiB with idle connections, and peaked during enrollment, not during reports.
Enrollments waited in memory for the log without a bound, and the disk wrote 234 MB/s, less than the link delivers.

Once 512 records are unwritten (`maxUnwrittenCount`), the handler now appends them itself before it returns. In run 10 the peak was 489 MiB. Samples of the resident set, one per second, showed
338 MiB with idle connections, up to 412 MiB during reports and up to 478 MiB during enrollment. The tally's CPU per relay was 1.61 ms, against 1.40 to 1.49 ms before.

**Extrapolation to 100,000 relays, not measured.** Today's code ran at one size only. Scaling run 10's peak in proportion gives 2.7 GiB. The slope from run 9,
which had no bound, is 20 KiB per relay and gives 2.1 GiB. Both are above the target; before the bound the estimate was 2.8 to 3.5 GiB. Idle connections alone scale to 1.8 GiB.
A keeper extrapolates to about 400 MiB.

## Other dimensions

Each ran on one machine of 8 cores, with 1,000 relays and 3% killed in each of two rounds. All passed the check with exact counters.

| Workload | Enroll | Report | Finalize | Turnaround | Tally CPU | Keeper CPU | Tally memory | Keeper memory | Distinct error |
|---|---|---|---|---|---|---|---|---|---|
| `sixteen-keepers` | 2.56, 2.36 | 0.21, 0.19 | 0.40, 0.36 | 3.17, 2.90 | 3.34 | 1.43 | 136 | 48 | 1.4%, 0.6% |
| `many-counters` | 3.15, 3.41 | 1.60, 0.60 | 0.69, 0.49 | 5.43, 4.50 | 4.21 | 1.69 | 135 | 89 | 2.9%, 4.8% |
| `many-clients` | 1.01, 1.21 | 0.34, 0.21 | 0.17, 0.10 | 1.52, 1.51 | 1.83 | 1.04 | 70 | 33 | 1.8%, 1.2% |

The declared standard error in round 2 was 1.8%, 1.9% and 1.6% of the true count, so the 4.8% is 2.6 standard errors.

`many-clients` failed to start twice with `address already in use`. The machine's ephemeral ports began at 16,384 and included the tally's port, which 1,000 relays had been dialing
before the tally started. The test network now chooses ports below 16,300, and the third run had that change.

## With suspended connections

[suspended-connections.md](suspended-connections.md) has the design. The method is the same, with rounds of 90 s and 45 s each for the enroll window and the grace period. I lengthened
those from 40 and 35 s before the workload's first run. Each run had newly rented machines. "Stolen" is the tally's cores that the host gave to others.

| Run | Relays | Change | Link, MB/s | Stolen | Enroll | Report | Finalize | Turnaround | Tally memory | Excluded without a fault |
|---|---|---|---|---|---|---|---|---|---|---|
| 11, profiled | 100,000 | 8ce6312, enrollments over 7 s | | 0.2 | 24.9 | 25.5 | 0.75 | 51.1 | 1,744 | 0 |
| 12 | 100,000 | No polls in bursts, enrollments over 11 s | | up to 2 | | | | No result: 6 of 20 relay machines were not connected in time | 1,676 | |
| 13 | 100,000 | a20005f, fewer segments, spread reconnections | 608 | 1 to 3 | 112, 25.0, 31.7 | 41.8, 30.5, 30.4 | 3.0, 0.56, 0.59 | 157, 56.0, 62.7 | 1,929 | **2**, 0, 0 |
| 14 | 650 | A few commits later; the machines of run 13, with 4 for relays | 608 | | 0.13, 0.14 | 0.80, 0.66 | 0.09, 0.10 | 1.02, 0.90 | 64 | 0 |
| 15, grace 5 | 6,500 | The same | 608 | | 0.96, 0.97 | 4.06, 3.93 | 0.12, 0.13 | 5.14, 5.02 | 183 | **295, 477** |
| 16, grace 5 | 6,500 | The same, `burst-restart` | 608 | | 1.27, 1.44 | 7.9, 4.8 | 3.04, 0.53 | Recovery 5.2 | | **48, 496** |
| 17, grace 20 | 25,000 | The same | 608 | | 9.93, 7.31 | 15.6, 6.45 | 0.18, 0.19 | 25.7, 14.0 | 553 | 0 |
| 18 | 100,000 | bc7b6be, retransmission timeout of at most 2 s, enrollments over 14 s | 479 | up to 1.9 | 15.1, 14.8, 14.9 | 30.1, 23.3, 23.2 | 1.08, 0.96, 1.17 | 46.3, 39.0, 39.2 | 1,863 | 0 |

Runs 12, 13, 15 and 16 failed their checks. Every published total was exact. In round 3 of runs 13 and 18 the tally was killed, and all relays were back before the deadline.

**Overload costs more than it saves.** When enrollments arrive faster than the tally takes them, its accept queue overflows, and repeated SYN segments then use a third of the packets that the
tunnel carries. The median stays near 11 s, but single connections back off for up to 112 s. In run 18 the tally took 6,700 enrollments per second with 2.7 cores in user space and 2.7 in the
kernel and the tunnel, dropped no SYN, and the last enrollment followed the 99th percentile by 0.1 to 0.4 s. Reports ran at 365 MB/s. The limit on these machines is thus about 12 s for enrollment and 19 s for reports.
The delays are constants that fit this link. The tally's nodes now [announce their own](admission.md).

**Were runs 15 and 16 a regression?** Run 9 had taken 1.95 s, from 20 relay machines. Six variants ran in turn on the machines of run 15, two rounds each, with a grace period of 7 s:

| Variant | Last report, s | Last enrollment, s |
|---|---|---|
| 17c7b31 | 4.1 and 5.6, with 181 and 17 relays excluded | 1.8, 1.6 |
| Current, without delayed acknowledgments | 5.4, 4.4 | 1.7, 1.8 |
| Current | 5.0, 4.7 | 1.9, 1.8 |
| With a retransmission timeout of at most 1 s, and linear timeouts for thin streams | 3.0, 4.1 | 1.7, 1.4 |
| All connections suspended, and so paced | 3.9, 2.6 | 3.4, 5.6 |
| Both | 3.9, 3.9 | 3.2, 2.9 |

They were not: the burst overflows this network with either release. I kept the bound on the timeout, at 2 s so that it stays above real round trips, and not the linear timeouts, which add load to a congested link. Their gains are not
separate. Pacing held connections would cost the tally a further exchange per relay, to save seconds of a grace period that is 10 minutes by default. Run 15 was not repeated after the change.

## The restart in the report burst

On one machine the recovery took 1.7 to 2.9 s, and I had blamed the handshakes. A timeline of dials and confirmations showed instead that the new tally needed 1 s to start, and that its commits stalled for another second. Both fell
2.5 s after the round's end, when 3,500 relays save their unconfirmed reports to the same disk. With a grace period of 9 s, which moves those writes, recovery took 1.40, 1.48 and 1.41 s against 2.89, 2.05 and 2.19 s.
The saves stay, because a tally outage is when they matter, and real relays do not share the tally's disk.
