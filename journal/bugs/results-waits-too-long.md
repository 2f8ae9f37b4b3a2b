# results waits for minutes instead of 30 seconds

**Found by** an independent model, testing the assumptions about other programs.

**Symptom.** It waited 60 s for a silent server, and 80 s for one that answered 503 with `Retry-After: 40`. Separately, `--round ''` printed the latest round.

**Cause.** Three constants each had their own limit.

**Fix.** One timeout of 30 s applies to silence and to retries. A delay that would pass it fails at once, and the error names it. An empty `--round`, `--from` or `--to` is refused.

The first fix exempted status 429, with two retries of up to five minutes, so the promise stayed broken. That exemption is gone. A delay of over 30 s fails at once. A shorter one is waited for until no request has succeeded for 30 s, because requests that wake together are refused before the admitted one has finished.

**Cost.** A server that stalls for 30 to 60 s now fails the command, and so does a rate limit that asks for a longer pause. `TestRequestsOutlastARateLimit` therefore has periods of 20 and 25 s instead of 60 and 120 s. Another model planted three faults that it had caught. One, an unparsed date in `Retry-After`, then passed, so `TestPermanentRefusalEndsARequest` has dates too.
A third model planted five faults: a date that is unparsed, doubled or capped, a success that extends no wait, and a long delay that fails only after 30 s. The last passed, so that test now also requires a failure at once, and catches it.

**Test.** `TestSilentOrBusyServerEndsARequestWithin30Seconds`.
