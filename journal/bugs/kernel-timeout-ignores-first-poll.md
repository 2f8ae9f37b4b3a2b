# A connection that preceded the first poll kept a kernel timeout of 8 s

**Found by** a model, which repeated the tests of `tests/links`.

**Symptom.** `TestPlannedRateCarriesEveryReport` failed in 1 of 50 runs, with 292 of 300 reports. On its full links one node lost both siblings within 3 s, and refused its 94 relays. Their handshakes filled the other two links, and eight reports missed the latest deadline.

**Cause.** Between collectors the kernel [must give up no sooner than a poll](lossy-link-closes-connections.md), here after 30 s. A client learns that timeout from its first poll, but a connection set its socket's options only when its keepalive period changed.
In 5 of 15 starts some node had a connection to a sibling before its first poll. Any timeout of the polls below 40 s gives the same period of 1 s, so that connection kept 8 s for good. The shipped schedule changes the period, and was not affected.

**Fix.** A connection also sets the options when the timeout of the polls has changed.

| Code | Runs | With an unreachable sibling | Failed |
|---|---|---|---|
| Before | 50 | At least 4 | 1 |
| 8 s forced on every connection | 6 | 4 | 0 |
| With the fix | 36 | 0 | 0 |

With the fix the last report came 65 to 78 s after the round's end, and the latest deadline is at about 130 s. Up to 24 runs shared five cores. These counts do not prove a lower rate of failures; the second row shows the cause.

**What remains.** Before the fix, one run also had a poll that timed out after 30 s. If that hits both siblings of a node at once, the node sends its relays away after 5 s, as in the failed run. That is part of [the open bug on slow links](slow-links-delay-results.md).

**Wrong guess.** I took the failure for [the open bug on slow links](slow-links-delay-results.md), and proposed to replace the test by one in the simulation, which has no TCP. That would have hidden this bug. The clue was in the log: the kernel had given up 19 s after the links slowed, which 30 s cannot explain.

**Test.** `TestKeepaliveFollowsShortestPendingTimeout`, which fails without the fix.
