# The rounds of a dropped generation are denied

Found by an independent model, replacing the tally on real processes.

**How it showed.** A successor replaced keeper-b by keeper-c and published two rounds. keeper-b had stopped, and the tally died. keeper-a was restored from a backup that preceded the successor, and its operator proposed a new tally without first installing the current network file. Every collector of that proposal answered 404 for both rounds, and marked no unknown period.

**Cause.** keeper-b's state directory is older than the period, so it counts as a witness that the first generation has no round there. That is true, but another generation was in force.

**Fix.** `network install` fetches a result from the collectors of the generation that it would drop, and then refuses.

**Still open.** None of them may answer. A node could stop witnessing a period once it drops that period's generation. That would not cover a keeper that stopped before it learned of the tally's endorsement, and was not built.

**Test.** Expected to fail: `TestRoundOfADroppedGenerationIsNotDenied`.
