# A stopped keeper confirmed the stale time of a paused tally

**Found by** an independent model, testing collectors' clocks.

**How it showed.** While one of two keepers was down, the tally's virtual machine was paused for 7 s. Up to 3 of 6 healthy relays gave up the round.

**Cause.** A clock sample is relative to the node's uptime, which the pause stops. The stopped keeper's last sample therefore voted for the stale time, against the keeper that answered.

**Fix.** To the paused node, a peer's clock jumps ahead. The tally then counts the votes again without any sample from before the jump, and omits the time from its status while the result is ahead of its own. The relays that got such a status get another once there is a time.

**Not chosen.** Dropping those samples from the agreed time itself would give a wrong clock more weight in the erasure of keys. That time and its confirmation are unchanged.

**What failed.** The first fix dropped only the samples of peers whose poll had failed, so a silent keeper confirmed the stale time until its poll timed out. Dropping all samples while the doubt still withheld the whole status let one keeper answer every held status request at will: `TestTallyAnnouncesChangeOfAgreedTime` failed. The doubt now changes no token.

**Cost.** If half of the keepers are down and another's clock really steps ahead, relays get no time until one of those faults ends.

**Test.** `TestStoppedKeepersDoNotConfirmTheTimeAfterAPause` and `TestUnresponsiveKeepersDoNotConfirmTheTimeAfterAPause`; `TestStoppedKeepersOutvoteAClockThatWasAlreadyAhead` limits the cost.
