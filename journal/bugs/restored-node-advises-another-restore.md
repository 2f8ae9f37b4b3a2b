# A restored node advised another restore while it fetched its history

**Found by** an independent model, testing recent fixes.

**How it showed.** After a keeper was added, a restored tally said for some seconds that only previous collectors had the earlier rounds, and advised restoring a present one.

**Cause.** The [new problem](round-list-awaits-departed-collectors.md) had a text for one of its states. It also holds during an ordinary fetch.

**Fix.** The text says what the node lacks, and advises waiting first.

**Cost.** None.

**Test.** `TestNodeThatFetchesEarlierRoundsAdvisesWaiting`.
