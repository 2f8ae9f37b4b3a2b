# Several hung nodes of a large tally withheld the relays' consents

**Found by** an independent model, testing [the fix for one hung node](announced-waits-outlast-deadlines.md). No release has the announced waits that made it likely.

**Symptom.** Three adjacent nodes of seven were paused 1 s before a deadline that was half a grace period before the expiry. The round was aborted with every report confirmed, and 9 consents missing.

**Cause.** The earlier fix limited three announced durations by name, and missed a fourth: the spread of dials, of which a search waited a multiple at each hung node.
The same mistake was in five more waits: the search before a start, the delay after a refused connection, the dial interval of an outage, the heartbeat that awaits a commitment, and that heartbeat's first time, which followed the expiry if `publish_timeout` was short.

**Fix.** The limit now applies to waits, and not to their terms. Each wait of the selector passes through `limitWait`, which gives it a fraction of the time from its beginning to the next deadline.

| Deadline | Fraction | Why |
|---|---|---|
| A round's expiry | A fifth | The wait for a probe, its timeout and the search together leave half of the time. |
| The next start, from the last time for a revision until an answer | Half | One status suffices. |

A search divides its fraction by the number of addresses that may fail beside a live majority. So the bound holds for any number of nodes, and for any announcement.
The wait for the node in use keeps a minimum of a second and four round trips, below which a relay would leave every node.

**Not chosen.** Limiting the spread too, as the first write-up proposed, leaves a second per hung node and the other five waits. Probing a majority at once would multiply the handshakes of every ordinary failover.

**Cost.** Shortly before an expiry or a start, the relays of a large tally dial its nodes faster than the announced spread. In an outage they dial a few more times before each start.

**Tests.** `TestRelayPassesAHungMinorityBeforeTheExpiry` and `TestRelayPassesAHungMinorityBeforeTheStart` cover 3 to 16 nodes, hung and refusing nodes, a preceding outage, and relays with and without a request. Without the fix, 182 and 156 of their 224 cases fail.
