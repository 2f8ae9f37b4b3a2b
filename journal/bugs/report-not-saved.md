# A confirmed report was lost with the tally's disk after the relay's crash

Found by an independent model, reproducing the known limits.

**How it showed.** The relay was `not_enrolled`, although its report had been confirmed.

**Cause.** For speed, a relay saved a report only when it was overdue.

**Fix.** It saves the report before it sends it. If the write fails, it sends all the same and repeats the write.

**Cost.** One file and two fsyncs per relay in the report phase. With 6,500 relays on one disk, [that took](../relay-writes.md) the phase from 0.4 to 3.15 s; it was not measured again.

**Test.** `TestConfirmedReportOutlivesACrashAndTheTallysDisk`.
