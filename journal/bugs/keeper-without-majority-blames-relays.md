# The tally reported too few relays while a keeper could take no enrollment

**Found by** an independent model, recording statuses under load.

**How it showed.** One node of a keeper was paused, and another kept losing its disk. Every tally node said `too_few_relays`: "0 of 8 relays" had enrolled, although all had sent their enrollments.

**Cause.** An enrollment counted only once every keeper held it, unless the polls showed a keeper as down. Two of that keeper's nodes answered polls.

**Fix.** The shortfall counts every enrollment that has reached the tally. Reports are overdue only a grace period after an enrollment last waited for a keeper, as for the deadline.

**Cost.** A relay in batch mode whose enrollment a keeper rejects counts as able to report until the deadline.

**Test.** `TestKeeperThatAnswersOnlyPollsIsNoShortageOfRelays`.
