# A keeper's clock step during another's outage withholds descriptors

**Found by** an independent model, testing recent fixes.

**How it showed.** One of two keepers was down, and the other's clock stepped 1 s ahead. Three of six relays had been cut off while a round was described. They returned 15 s before its start, got no descriptor, and the round expired. Relays that held the descriptor lost nothing.

**Cause.** The [fix for a paused tally](dead-keeper-confirms-stale-time.md) takes the step for a pause of its own machine, since it has the same samples after both. It withheld the whole status, which has the time, until the keeper returned or the step was undone.

**Fix.** The tally serves the status without the time.

**Test.** `TestStepOfOneKeeperClockDuringAnOutageWithholdsNoDescriptor`.
