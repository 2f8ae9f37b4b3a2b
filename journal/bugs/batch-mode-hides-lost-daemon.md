# Batch mode included a relay whose daemon had crashed unseen, or whose log was silent

Found by an independent model, reproducing the known limits.

**How it showed.** 1,000,000 of 6,000,000 were published, in both cases.

**Cause.** Batch mode had no gaps, also between sources that had claimed to cover time.

**Fix.** Batch mode is a declared number of 0 daemons. The rule that learns a second daemon now learns the first: a source without `batch` that runs for longer than `max_source_gap`. Rounds then need coverage until `reset-sources`.

**Not chosen.** Judging each round by its own sources misses a log that is silent for a whole round. Counting every source without `batch` would stop short programs on the Go client, and `kalcount send` of v0.1.0, which has no such flag. A source without `start_ms` therefore stays a batch in this mode.

**Cost.** A batch relay with a daemon loses the rounds that continuous mode would. [A batch that never arrives](undelivered-batch-is-missed.md) remains.

**Test.** `TestBatchModeNeedsCoverageOnceItHasHadADaemon`.
