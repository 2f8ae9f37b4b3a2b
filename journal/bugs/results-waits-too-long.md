# results waits for minutes instead of 30 seconds

**Found by** an independent model, testing the assumptions about other programs.

**Symptom.** It waited 60 s for a silent server, and 80 s for one that answered 503 with `Retry-After: 40`. Separately, `--round ''` printed the latest round.

**Cause.** Three constants each had their own limit.

**Fix.** One timeout of 30 s applies to silence and to retries. A delay that would pass it fails at once, and the error names it. An empty `--round`, `--from` or `--to` is refused.

**Not chosen.** The same limit for status 429. A series behind a limit of one request per minute would fail again, although it makes progress. That status keeps two retries of up to five minutes.

**Cost.** A server that stalls for 30 to 60 s now fails the command.

**Test.** `TestSilentOrBusyServerEndsARequestWithin30Seconds`.
