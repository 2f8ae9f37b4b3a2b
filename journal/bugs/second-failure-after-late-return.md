# After a late return, a second failure costs a round that an immediate proposal would have saved

**Verdict: a trade-off that [breaks no promise](limits-that-break-no-promise.md)**, by a model that checked the argument for a limit. The manual promises neither this round nor the wait. A second check agreed: the two executions are indistinguishable, and the lost round lacks a keeper in its last grace period.

Found by an independent model, reviewing [the deadline](../reasons-of-lost-rounds.md).

**How it shows.** The tally returns three minutes before the expiry, where the manual asks for a grace period of ten. One enrolled relay is dead, so the tally waits for it. A keeper fails for good two minutes later, and the round is lost. A tally that keeps restarting until the expiry does the same.

**Cause.** After an outage the tally waits a quarter of a grace period for the relays that are retrying.

**Two executions.** When enough relays have reported, the tally sees the same in both. In one, the silent relays are healthy and about to retry, and nothing fails again: proposing excludes them, up to 40% of the roster. In the other they are dead and a keeper is about to fail: waiting loses the round.

**Cost of the remedy.** A shorter wait excludes healthy relays, and only moves the edge. The wait stays, because the first takes one fault and the second two.

**No longer part of it.** A keeper's clock that is ahead by more than the voting time costs nothing, since keepers follow the agreed time (`TestKeeperClockThatIsAheadCostsNoRoundAfterALateReturn`).

**Test.** `TestKeeperThatFailsWhileALateTallyAwaitsRelaysLeavesNoResult`.
