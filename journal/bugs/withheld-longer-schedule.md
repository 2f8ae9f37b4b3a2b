# A keeper's restart with one failed link cost a round at a switch to longer rounds

**Found by** an independent model, testing [the redesigned reset](../reset-after-lost-nodes.md). It is a regression of that design.

**Symptom.** Every collector approves rounds of 60 s instead of 3 s. One of four keepers restarts within a sync timeout of the long round's description, and cannot dial one other keeper. The second short round after the planned switch is not described, in 3 of 3 runs.

**Cause.** While it may lack a command, the keeper still gives a key, so the others sign the long draft. It then [withholds the new file](one-way-link-stops-rounds.md), and they refuse the short rounds that overlap their draft.

**Fix.** While it may lack a command, a keeper gives no key for a round that is longer than those in use. Only such a draft blocks others: one of the same or a shorter duration overlaps no round with another start. The refusal starts the sync timeout, as a draft does.

**Not chosen.** Refusing the key of every new file. The tally also asks for keys while a keeper is down, so the timeout would start too early, and [rounds would begin with the old file](staggered-start-uses-old-file.md).

**Cost.** If another keeper is down and returns just at the switch, the switch can come one long round later. A keeper that fails between its key and its signature still costs the round, as a withdrawal at that instant does.

**Test.** `TestRestartWithoutALinkCostsNoRoundAtASwitchToLongerRounds`.
