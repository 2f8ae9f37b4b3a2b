# A confirmed report was lost with the tally's disk after the relay's crash

Found by an independent model, reproducing the known limits.

**How it showed.** The relay was `not_enrolled`, although its report had been confirmed.

**Cause.** For speed, a relay saved a report only when it was overdue.

**Fix.** It saves the report before it sends it. If the write fails, or takes over a tenth of `report_grace`, it sends all the same. A failed write is repeated.

**Failed attempt.** The first version wrote under the relay's mutex and without a timeout. With 6,500 relays on one disk and a grace period of 5 s, the report phase took 1.7 to 3.5 s, and one of three runs excluded 59 healthy relays.

**Cost.** One file and two fsyncs per relay in the report phase. That matters where [many relays share a disk](../relay-writes.md).

**Test.** `TestConfirmedReportOutlivesACrashAndTheTallysDisk`, `TestReportWaitsForItsFileOnlyUntilTheTimeout`.
