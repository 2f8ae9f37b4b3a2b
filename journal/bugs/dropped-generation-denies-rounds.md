# The rounds of a dropped generation are denied

Found by an independent model, replacing the tally on real processes.

**How it showed.** A successor replaced keeper-b by keeper-c and published two rounds. keeper-b had stopped, and the tally died. keeper-a was restored from a backup that preceded the successor, and its operator proposed a new tally without first installing the current network file. Every collector of that proposal answered 404 for both rounds, and marked no unknown period.

**Cause.** keeper-b's state directory is older than the period, so it counts as a witness that the first generation has no round there. That is true, but another generation was in force.

**Fix.** `network install` fetches a result from the collectors of the generation that it would drop, and then refuses.

None of them may answer, so a period is also complete only if half of its generation's collectors witness it. A successor keeps more than half, and each of those has voted in its results and would have refused the file. With two keepers that takes two witnesses, of which the node itself can be one. A peer whose generation is unknown witnesses nothing.

**Rejected.** A node could stop witnessing a period once it drops that period's generation. That would not cover a keeper that stopped before it learned of the tally's endorsement.

**Cost.** With an even number of keepers, the time in which only a read quorum kept its state is now `unknown` instead of `not_run`.

**Relays.** A relay accepted the same file once its rounds of that generation had closed. It now stores the first result of each successor beside its configuration, and `network install` refuses to drop that.

**Test.** `TestRoundOfADroppedGenerationIsNotDenied`, `TestStoppedRelayKeepsAGenerationWithAResult`, `TestRelayRemembersASuccessorsResult`.
