# A confirmed report was lost with the tally's disk after the relay's crash

Found by an independent model, reproducing the known limits.

**How it showed.** The relay was `not_enrolled`, although its report had been confirmed.

**Cause.** For speed, a relay saved a report only when it was overdue.

**Fix.** It saves the report before it sends it. If the write fails, or takes over a tenth of `report_grace`, it sends all the same. A failed write is repeated.

**Failed attempt.** The first version wrote under the relay's mutex and without a timeout. With 6,500 relays on one disk and a grace period of 5 s, the report phase took 1.7 to 3.5 s, and one of three runs excluded 59 healthy relays.

**Cost.** One file and two fsyncs per relay in the report phase. That matters where [many relays share a disk](../relay-writes.md).

**Test.** `TestConfirmedReportOutlivesACrashAndTheTallysDisk`, `TestReportWaitsForItsFileOnlyUntilTheTimeout`.

**Measured** with `full-size.toml` on 32 shared cores and one disk, in turn with 5cb08d9. Each figure is the mean turnaround of one run's two rounds, in seconds.

| Commit | Runs | 5cb08d9 |
|---|---|---|
| 3844e3c, the write under the relay's mutex | 4.92 (failed), 2.95, 3.77 | 2.84, 1.80, 1.22 |
| 1595369, the same | 4.32 (failed), 3.40, 4.76 | 3.88, 1.98, 1.48 |
| ee03c3c, the write beside it and with a timeout | 3.46, 3.37, 3.06 | 8.67, 1.80, 1.54 |
| 565e837, also with the stored chain and the consent | 6.18, 7.13, 6.45 | 1.65, 1.31, 1.30 |
| 0fc3bd3, also with the record of an unconfirmed enrollment | 9.69, 8.26, 8.57 | 1.66, 1.37, 1.23 |
| c15731f, with the consents in a file of their own | 10.23, 9.45, 8.29 | 1.76, 1.33, 1.28 |
| 8b19795, with a working wait for the report's file | 7.20, 7.79, 7.32 | 1.64, 1.33, 1.21 |

The two failed runs lacked 59 and 58 more relays in round 1 than the workload expects. Their reports took 3.4 s, and the workload kills 195 relays 3 s after that round's end, which is the likely cause.
These figures include every other fix at those commits. The consent took the last phase from 0.1 to 2.2 s. Enrollment went from 0.9 s to 2.2 and then 4.4 s; the relays' writes are the likely cause, which was not isolated.

A relay's own costs, from three runs of the benchmark's parts `relay` and `events` in turn. They include every fix, and no cause was isolated.

| Figure | b1c75f7 | 5cb08d9 |
|---|---|---|
| CPU per round, ms | 11.9, 11.9, 11.2 | 5.52, 5.18, 5.59 |
| Idle CPU, % of a core | 0.096, 0.11, 0.11 | 0.051, 0.055, 0.057 |
| Memory, MiB | 18.7, 18.7, 18.7 | 17.2, 17.0, 17.0 |
| Million events per second | 4.85, 4.69, 4.17 | 5.10, 4.22, 5.03 |
