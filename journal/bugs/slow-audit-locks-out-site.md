# One audit on a slow link failed and locked out the site

**Found by** an independent model, testing the roster commands and the results site.

**Symptom.** At 1 Mbit/s `results --verify-full` ended with "unexpected EOF", and other visitors got 503.

**Cause.** Sixteen downloads shared the link, so each missed the server's minimum rate, and together they pinned the whole cache.

**Fix.** The client downloads one result at a time, and still verifies several at once. Pages have 2 of the 16 MiB to themselves.

**Cost.** An audit waits one round trip per result.

**Test.** `TestResultsAreDownloadedOneAtATime`, `TestStalledDownloadsLockOutNoPage`.
