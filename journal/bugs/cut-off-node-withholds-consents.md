# A tally node that was cut off from its siblings kept its relays' consents

Found by an independent model, testing [the relays' consent](second-proposal-after-tally-amnesia.md), which caused it.

**How it showed.** With 30% of the relays missing, one of three nodes lost its siblings after the reports. The result came just before the expiry, and after a restart not at all.

**Cause.** The node still answered status requests, so its relays stayed, and no coordinator could ask them.

**Fix.** From a round's deadline until its proposal, a node refuses status requests if it is cut off from a majority that the keepers reach.

**Rejected.** Refusing at all times would stop enrollments, which need no register, in a partition of all nodes.

**Cost.** If every node is cut off from the others, relays find no tally in that time.

**Test.** `TestNodeThatIsCutOffFromItsSiblingsSendsItsRelaysOnAtTheDeadline`.
