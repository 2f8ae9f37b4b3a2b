# A stopped keeper confirmed the stale time of a paused tally

**Found by** an independent model, testing collectors' clocks.

**How it showed.** While one of two keepers was down, the tally's virtual machine was paused for 7 s. Up to 3 of 6 healthy relays gave up the round.

**Cause.** A clock sample is relative to the node's uptime, which the pause stops. The stopped keeper's last sample therefore voted for the stale time, against the keeper that answered.

**Fix.** To the paused node, a peer's clock jumps ahead. The tally then counts the votes again without the earlier samples of failing peers, and gives relays no time while the result is ahead of its own.

**Not chosen.** Dropping those samples from the agreed time itself would give a wrong clock more weight in the erasure of keys. That time and its confirmation are unchanged.

**Cost.** If half of the keepers are down and another's clock really steps ahead, relays can get no time or status until one of those faults ends. A silent keeper's sample counts until a poll of it has timed out.

**Test.** `TestStoppedKeepersDoNotConfirmTheTimeAfterAPause`; `TestStoppedKeepersOutvoteAClockThatWasAlreadyAhead` limits the cost.
