# A keeper's clock step during another's outage withholds descriptors

**Found by** an independent model, testing recent fixes.

**How it showed.** One of two keepers was down, and the other's clock stepped 1 s ahead. Three of six relays had been cut off while a round was described. They returned 15 s before its start, got no descriptor, and the round expired. Relays that held the descriptor lost nothing.

**Cause.** The [fix for a paused tally](dead-keeper-confirms-stale-time.md) takes the step for a pause of its own machine. It withholds the whole status, which has the time, until the keeper returns or the step is undone.

**Why it is open.** The tally has the same samples after that step and after a pause. No repair was built, for lack of time. The fix stays because the earlier bug took two faults and excluded relays that were counting, whereas this loss takes a third: relays without the descriptor. What remains to try is a limit on how long the status is withheld, or withholding it only after a jump that is large enough to exclude a relay.

**Cost.** None, since nothing has changed.

**Test.** `TestStepOfOneKeeperClockDuringAnOutageLeavesRelaysTheTime`, expected to fail.
