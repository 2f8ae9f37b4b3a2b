# The collectors' unit tests differed from run to run

**Found by** a model, in a search for tests that can fail by chance. None of these was seen to fail.

**Cause.** The tests of the keeper, the tally, the ledger and the audit's recorder have a fake clock, but drew keys and retry delays from `crypto/rand`. One test of the site gave a background check a real second.

**Fix.** Their fixtures call `nodetest.SeedRandom`, which derives `crypto/rand` from the test's name. The site's test runs on a fake clock; another model saw it fail when the check found nothing.

**Check.** Two runs, with `GOMAXPROCS` 2 and 32, were compared by the counts of a coverage profile. They differed only in buffer pools, in sorts of maps' keys, in tests that range over a map of cases, and in three tests that start goroutines on purpose. Those tests passed 15 and at least 60 further runs. The tests of the site passed at six times of day.

The 468 schedules of the simulation's tests ended at the same task, time and random state in two such runs beside CPU load.

**Cost.** The seed is global, so the keeper's and the tally's tests no longer run in parallel. `-count` no longer explores other delays.
