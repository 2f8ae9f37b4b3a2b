# After a late return, a second failure costs a round that an immediate proposal would have saved

**Found by** an independent model, reviewing [the deadline](../reasons-of-lost-rounds.md).

**How it shows.** The tally returns three minutes before the expiry, where the manual asks for a grace period of ten. One enrolled relay is dead, so the tally waits for it. A keeper fails for good two minutes later, and the round is lost. A tally that keeps restarting until the expiry does the same.

**Cause.** After an outage the tally waits a quarter of a grace period for the relays that are retrying.

## The limit

No design publishes this round wherever the second failure falls, unless it excludes every relay that was waiting for the tally.

A result needs the keeper's sum of masks over the included set, and the keeper may give that for one set only: two sums differ by single relays' masks. So in any design there is a moment at which the keeper commits to a set, which has only relays that have reported by then.
Take two executions that are equal until just before that moment. In one, the keeper then fails for good. In the other, nothing fails. No party can tell them apart in time to act, since a crash gives no warning.
In the first, the keeper has confirmed no set, and the brief requires that the round publishes nothing.

To save the round from a failure at any time after the tally's return, that moment would have to be the return itself, when none of the waiting relays has reported. That excludes all of them, also in the second execution.
Leaving a sum for an early set with the other collectors, to be opened only if the keeper fails, does not help: they could open it without a failure too, and then have two.

**What is a choice** is the length of the wait. A dead relay and one that is about to retry are equally silent, so a wait that is shorter than a relay's longest delay between retries excludes healthy ones after a single fault.
The wait is that delay. Without it, a return three minutes before the expiry excluded [7 of 19](../reasons-of-lost-rounds.md), and the round survived a keeper's loss two minutes later.

**An earlier argument** compared only the tally's two actions once enough relays have reported. The brief allows both, so it proved nothing.

**No longer part of it.** A keeper's clock that is ahead by more than the voting time costs nothing, since keepers follow the agreed time (`TestKeeperClockThatIsAheadCostsNoRoundAfterALateReturn`).

**Test.** `TestKeeperThatFailsWhileALateTallyAwaitsRelaysLeavesNoResult`.
