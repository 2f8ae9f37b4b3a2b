# One cut link to a keeper delayed every result until the expiry

Found by two independent models, testing the tally.

**How it showed.** With one of three tally nodes cut off from one keeper, each result came seconds before its expiry.

**Cause.** Enrollments stayed in that node's queue after their relays had reported elsewhere or died, and a waiting enrollment counted as an outage.

**Fix.** At a replicated tally, an enrollment counts only until its relay's stall timeout. A relay that is still kept out asks again by then.

**Failed attempts.** Ignoring the enrollments of included relays is not enough: some relays die every day.

**Cost.** Such a link still delays results by a third of a grace period, for which it does keep reports out.

**Test.** `TestCutLinkToOneKeeperDelaysNoResult`, `TestRelayThatKeepsWaitingForAKeeperMovesTheDeadline`.
