# A path that became longer counted as a full link

**Found by** an independent model, testing [the rules for slow links](../slow-link-rules.md). Both faults were regressions of those, and never released.

**Symptom.** After the round trip of one node had grown by 0.8 s, four of four rounds with a `publish_timeout` of 12 s expired with every report. After a slow period, `status` showed a false `redundancy_lost` for 100 s, and readers got 503 instead of 404.

**Cause.** The queue delay counted from the fastest poll of the process's life, and a takeover waited for 40 such delays whatever the expiry. A reader's poll waited for four, which exceeded the reader's timeout.

**Fix.** The baseline is the fastest of the recent polls. The delay counts for a bounded share of the time until the next expiry, or for a description until its round's start. A reader's poll waits for at most half of that timeout.

**Wrong guess.** A baseline of 8 or 16 polls forgets a load that lasts as long as one description, and fails `TestFullLinksDelayATakeover`.

**Cost.** Near an expiry, nodes on a full link repeat each other's work again.

**Tests.** `TestLongerPathsDoNotDelayATakeoverUntilTheExpiry` fails without the bound, and `TestLongerPathIsNoLastingQueueDelay` covers the baseline. `TestReadAfterASlowPeriodGetsItsPollBeforeItsTimeout` fails without the bound on the reader's poll.
