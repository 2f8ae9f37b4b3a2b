# Many pauses made a clean restart's gap exclude the relay

**Found by** an independent model, reading the [rule for runs without a checkpoint](relay-crash-forgets-run-file.md).

**How it showed.** Only in a unit test: the script for real processes got no result, even without the trigger. A relay restarted cleanly with its daemon, within `max_source_gap`. It was then paused 70 times in that round, and gave it up.

**Cause.** The relay keeps 64 outages and merges the oldest two. That extended the time before its first run over the restart, and no gap is allowed in that time.

**Fix.** `addOutage` keeps that entry, and drops or merges the next one.

**Cost.** One of the 64 entries.

**Test.** `TestMergedOutagesLeaveACleanRestartItsGapLimit`.
