# Keeping an idle relay small

**Problem.** A relay should stay under 20 MiB resident and 0.1% CPU. It shares its executable with the collectors and
the results site, so it pays for every package that any of them links, and so does each worker process that it starts.

All figures are single runs on a shared 32-core machine, from `/proc/PID/status` and `/proc/PID/task/*/schedstat`, with
the default measurement.

**Runtime settings.** After about 7 rounds of 6 s, with one connected source and no events:

| processors | GOGC | resident (kB) | anonymous (kB) | threads |
|---|---|---|---|---|
| 32 | 100 | 19,264 | 7,504 | 16 |
| 2 | 100 | 18,344 | 6,580 | 8 |
| 1 | 100 | 18,152 | 6,324 | 7 |
| 32 | 25 | 18,272 | 6,252 | 17 |
| 2 | 25 | 16,604 | 4,840 | 8 |
| 1 | 25 | 16,496 | 4,540 | 7 |

The defaults left 1.2 MiB of margin. Each setting gains about 0.9 MiB by itself, and both together 2.6 MiB. The
remaining 11.5 MiB are pages of the executable, which the relays of one machine share. `kalcount relay` first used 2 and 25:
a second processor costs 0.1 MiB, and keeps a report from competing with event counting. Both proved expensive in CPU
time, and [relay-cpu.md](relay-cpu.md) replaced them by 1 and 75.

**Idle CPU** over 60 s within a round of 3 minutes was 0.05 to 0.06% without a source, and 0.08 to 0.095% with a source
that sends empty ticks. One processor gave 0.075 to 0.08%. With so little to spend, a relay polls its network file every
5 s, where a collector polls four times a second.

**Metrics library.** Linking `prometheus/client_golang` 1.25 with `promhttp`, unused, compared with writing the text
format directly:

| | executable | package initialization | resident after start (kB) |
|---|---|---|---|
| direct (chosen) | 19.8 MB | 3.5 and 4.2 ms, 345 kB | 15,552 and 14,864 |
| client_golang | 23.3 MB | 6.4 and 7.3 ms, 571 kB | 17,004 and 16,720 |

Initialization was summed from `GODEBUG=inittrace=1`, and every worker process repeats it. Seven gauges need no registry,
and `promtool check metrics` tests the output. There is also no default collector that could export a relay's CPU time
or allocations, which depend on its events.

**No listener by default.** A relay serves `/metrics` only if `metrics_listen` is set. Most volunteers run no
Prometheus, twenty relays on one machine would need twenty ports, and `kalcount status` needs none.
