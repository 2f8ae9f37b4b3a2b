# A stopped keeper confirmed the stale time of a paused tally

**Found by** an independent model, testing collectors' clocks.

**How it showed.** While one of two keepers was down, the tally's virtual machine was paused for 7 s. Up to 3 of 6 healthy relays gave up the round.

**Cause.** A clock sample is relative to the node's uptime, which the pause stops. The stopped keeper's last sample therefore voted for the stale time, against the keeper that answered.

**Fix.** To the paused node, a peer's clock jumps ahead. The tally then counts the votes again without the earlier samples of failing peers, and gives relays no time while the result is ahead of its own.

**Not chosen.** Dropping those samples from the agreed time itself would give a wrong clock more weight in the erasure of keys. That time and its confirmation are unchanged.

**Why the rest is open.** A keeper that is silent, rather than refusing connections, counts as failing only once a poll of it has timed out. Until then its sample confirms the stale time. One attempt counted the votes without every sample from before the jump. That closed the gap, but a step of one keeper's clock in a healthy network then interrupted the tally's time and answered the relays' held status requests, which one keeper could repeat at will. `TestTallyAnnouncesChangeOfAgreedTime` failed, and the attempt was dropped. What remains to try is a shorter timeout for the first poll after a jump, which would only narrow the gap.

**Cost.** If half of the keepers are down and another's clock really steps ahead, relays can get no time or status until one of those faults ends.

**Test.** `TestStoppedKeepersDoNotConfirmTheTimeAfterAPause`; `TestStoppedKeepersOutvoteAClockThatWasAlreadyAhead` limits the cost. `TestSilentKeepersDoNotConfirmTheTimeAfterAPause` is expected to fail, and `TestSilentKeepersDoNotConfirmTheTimeAfterTheirPollsTimeOut` is its control.
