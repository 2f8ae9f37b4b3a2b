# A block list lost the round for good if another relay was absent

**Found by** an independent model, testing the collectors.

**Symptom.** Of 24 relays 16 were needed, one was down and 8 were blocked. The blocked relays deleted their reports, so an emptied list did not save the round. With 9 blocked relays it did.

**Cause.** The tally gave a final refusal if the unblocked relays could carry the round, and assumed that all of them report.

**Fix.** The refusal is final only once the relay's shard is closed. Until then the relay keeps its report, and repeats it every eighth of a grace period. The refusal has a `RetryAfter`, without which the relay would leave its node.

**Not chosen.** A final refusal once the committed reports suffice. That needs every node's view, and a dispute or a lost shard can undo it.

**A regression, found by another model.** The repeated uploads filled the link: 11 MB instead of 4.3 with 8 of 24 relays blocked. At half of the planned rate their queue delayed the result by 6 to 14 s. A relay with a committed block now gets no further grant while it is listed (`TestBlockedRelayGetsNoSecondGrantUntilItIsUnblocked`).

**Cost.** A blocked relay asks about eight times per round, and repeats a report that is too small to need a grant. The round closes as soon as enough relays have reported, so it can still list some as `blocked` after the list is shortened.

**Tests.** `TestShorterListSavesARoundWithAnAbsentRelay`. Six tests that expected the final refusal now require the text of this one, which only a committed block gives. Another model planted three faults (no block, no commit, a final refusal), and they caught each. A fourth showed that none required a final refusal any more, which `TestRefusalOfABlockedRelayIsFinalOnceItsShardIsClosed` now does.

The scenario `breakdowns_withheld_and_blocked` ended its block during the deadline's extension, so the relay is now rightly included. Its block lasts 36 s instead of 26. A model that did not make that change planted ignored blocks, and a role that is published one relay below its threshold: the scenario failed with each.
