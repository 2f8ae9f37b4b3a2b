# A withheld statistic turned the error for a misspelled bin into success

**Found by** an independent model, testing the clients.

**Symptom.** Once one round had withheld a statistic, a series of a bin that it never had got status 200, and `results` exited 0.

**Cause.** A withheld statistic has no values, and so was taken to have any bin.

**Fix.** Its bins are those of that round's measurement.

**Cost.** None.

**Test.** `TestWithheldStatisticHasTheBinsOfItsMeasurement`.
