# A tally node that was cut off from its siblings made them report too few relays

Found by an independent model, testing the tally's status under partitions.

**How it showed.** The siblings reported `too_few_relays` although the relays ran and polled the isolated node.

**Cause.** A node that no sibling reaches looked dead, and the relays of a dead node that poll nowhere else are gone.

**Fix.** A keeper's status names the tally's nodes that answer it. A node that a keeper or a sibling reaches may be serving relays, so a sibling that cannot poll it reports no shortage. One that nobody reaches refuses its relays, which then turn elsewhere.

**Failed attempt.** Reporting nothing while any node is unreachable let one dead node hide a real shortage.

**Cost.** One field in a poll's answer. A real shortage shows only as `redundancy_lost` while such a partition lasts.

**Test.** `TestRelaysOfAnIsolatedNodeAreNotTooFew`, `TestKeeperNamesTheTallyNodesThatAnswerIt`.
