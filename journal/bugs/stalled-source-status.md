# `status` was clean while a stalled source cost every round

Found by an independent model, testing relays.

**How it showed.** With a source stopped by SIGSTOP, 24 of 24 statuses said that the round would count.

**Cause.** Only the seal compared a connected source's cursor with the time.

**Fix.** A source that is silent for `max_source_gap`, at least 5 s and at most a minute, is a problem. The tally and new sources are told too.

**Not chosen.** Sealing without a stalled batch: it may hold events of that round.

**Cost.** None.

**Test.** `TestStalledSourceIsAProblem`.
