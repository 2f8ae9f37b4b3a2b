# A block list lost the round for good if another relay was absent

**Found by** an independent model, testing the collectors.

**Symptom.** Of 24 relays 16 were needed, one was down and 8 were blocked. The blocked relays deleted their reports, so an emptied list did not save the round. With 9 blocked relays it did.

**Cause.** The tally gave a final refusal if the unblocked relays could carry the round, and assumed that all of them report.

**Fix.** The refusal is final only once the relay's shard is closed. Until then the relay keeps its report, and repeats it every eighth of a grace period. The refusal has a `RetryAfter`, without which the relay would leave its node.

**Not chosen.** A final refusal once the committed reports suffice. That needs every node's view, and a dispute or a lost shard can undo it.

**Cost.** A blocked relay uploads its report about eight times per round. The round closes as soon as enough relays have reported, so it can still list some as `blocked` after the list is shortened.

**Tests.** `TestShorterListSavesARoundWithAnAbsentRelay`. Six tests that expected the final refusal now require the text of this one, which only a committed block gives. Another model planted three faults (no block, no commit, a final refusal), and they caught each. A fourth showed that none required a final refusal any more, which `TestRefusalOfABlockedRelayIsFinalOnceItsShardIsClosed` now does.
