# A node with a stalled disk denied published rounds

**Found by** an independent model, testing the core.

**How it showed.** A tally node's fsync did not return. It answered 404 for the rounds that its siblings published, and `kalcount results` exited 0 with `not_run`.

**Cause.** A node counted as current while its polls succeeded. Evidence that it knew of, but could not fetch or store, mattered only after an unreachable peer.

**Fix.** A node is current with a peer only if it has stored all that the peer announced one poll timeout ago. Otherwise it answers 503.

**Not chosen.** 503 while any evidence is pending: every step of every round would interrupt readers. The rule is per peer, so one collector that announces invented rounds stops no site.

**Cost.** A node whose download of a result takes longer than that timeout answers 503 meanwhile. Within it, an answer can be as old as a cut-off node's.

**Test.** `TestNodeThatPollsButStoresNothingDeniesNoPublishedRound`.
