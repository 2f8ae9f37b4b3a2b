# What the fixes after v0.4.0 cost

`full-size.toml` (6,500 relays, 6 keepers, audits on) ran with its output in memory, on an otherwise idle machine of 32 AMD EPYC cores. aa21d6e5 and 5aa0d349 ran in turn, three times each.
Every round was exact, and both versions included the same 6,305 and 6,110 relays: all that the workload does not kill.

| Figure | aa21d6e5 | 5aa0d349 |
|---|---|---|
| Turnaround of the slower round, in seconds | 2.65, 2.15, 2.32 | 2.60, 2.89, 4.52 |
| Finalizing, over all six rounds, in seconds | 0.31 to 0.46 | 0.51 to 1.42 |
| CPU time of the whole run, in seconds | 567, 496, 514 | 571, 570, 655 |
| Peak memory of a process of sources, in MB | 68 to 69 | 180 to 193 |
| A relay's upload per round, in bytes | 48,220 | 48,320 |

The median turnaround grew by a quarter. In the run of 4.52 s, the machine's processors waited 293 s for their host, against at most 50 s in the others.
The fixes were measured together. By reading, finalizing pays for the signed consents, which every keeper verifies. The sources' memory was traced later: with 200 clients in one process, each took 47 KB at aa21d6e5, and then 187 KB. A fixed buffer for replies had 64 KB of that, and now starts at 4 KB, which leaves 109 KB. The rest is the two stacks that erasure needs.

`send --continuous -- COMMAND` fell from 3.5 to 1.3 million events per second with [its terminal](bugs/buffered-daemon-is-miscounted.md), in one run on a busy machine. Slow links and the large networks were not measured again.

## With the seal's layer and the result's reservation

aa21d6e5 and be5d2563 ran in the same way. Every round was again exact, with the same 6,305 and 6,110 relays. The processors waited 335 and 362 s for their host in the first two runs of aa21d6e5, and 149 s in the first of be5d2563, so compare the third.

| Figure | aa21d6e5 | be5d2563 |
|---|---|---|
| Turnaround of the slower round, in seconds | 5.32, 4.54, 2.39 | 5.91, 3.99, 4.24 |
| Reports, over all six rounds, in seconds | 0.61 to 1.91 | 1.87 to 3.74 |
| Finalizing, in seconds | 0.32 to 0.67 | 0.49 to 0.89 |
| The tally's CPU time per relay, in ms | 1.28, 1.31, 1.08 | 2.09, 1.72, 1.67 |
| A keeper's, in ms | 0.38, 0.36, 0.29 | 0.75, 0.65, 0.66 |
| The tally's peak memory, in MB | 245 to 253 | 565 to 593 |
| Peak memory of a process of sources, in MB | 69 to 74 | 167 to 170 |
| A relay's upload per round, in bytes | 48,230 | 63,020 |

By reading, the reports' time, the upload and the CPU time are the [seal's](bugs/memory-image-unmasks-report.md), and the tally's memory is that of the reports that it keeps. The collectors together need twice the CPU time, which halves their lead over Prio3.

## With incremental polls and the causal reset

aa21d6e5 and 5b3800ca ran in the same way. Every round was exact, with the same 6,305 and 6,110 relays.

| Figure | aa21d6e5 | 5b3800ca |
|---|---|---|
| Turnaround of the slower round, in seconds | 3.07, 2.17, 2.18 | 4.84, 3.94, 4.49 |
| CPU time of the whole run, in seconds | 611, 505, 495 | 724, 694, 705 |

The turnaround is that of be5d2563, so these changes added no measurable cost.

## With the tally's erasure of its stacks

aa21d6e5 and 22034132 ran in the same way. Every round was exact, and the second had the same 6,110 relays. The whole run's CPU time was 585, 509 and 512 s at aa21d6e5, and 746, 736 and 746 s at 22034132. That is about 5% more than at 5b3800ca. The turnaround and the events per second were not recorded.
