# A copy of the tally that ran beside it could sign a second proposal

Found by a model, while fixing [the tally's amnesia](second-proposal-after-tally-amnesia.md).

**How it showed.** Two tallies ran at once, or one was a memory snapshot of the other. One had run since before the round's end, had enough reports, and heard from no relay that had consented to the other.
It proposed without consent at the last voting time, or earlier if its own relays met the thresholds. With all keepers dishonest, the difference of the two sums showed single relays' counts.

**Cause.** A run that was older than the round's end took its memory as proof that nobody had proposed. That holds only while the tally runs once at a time.

**Fix.** Privacy ranks above confirmed reports, so every run needs [a quorum of consents, or those of all included relays](../../docs/protocol.md#consent). The proposal without consent and the lower count are deleted, with the runs' ages, the relays' clocks in status requests, the cutoff, timely consents and authenticated commitments. No clock decides any more.

Any listed relay now counts for the quorum. It [stores its consents in a file of their own](relay-clock-gives-second-consent.md). That spares a round in which over 35% of the relays run but are excluded.

**Model.** `TestConsentModelIsolatesNoRelay` checks the product's function on two drafts without shared state, for every membership and consent of up to 8 relays and every threshold. It finds a violation with each of five weaker rules.

**Rejected.**

- *All included relays but a few.* Those few can be in both sums. The model finds it with one.
- *Dropping a silent relay from the draft.* The tally stores only the sum.
- *Consent from memory when the disk is full.* A later run would consent again.

**Cost.** [Relays that vanish after their reports can cost the round](vanished-relays-cost-round.md), now also without a restart of the tally. A relay that is copied or reverted can consent twice, and counts as a colluding one. `HeldRound.Consent` is a bare commitment, and `StatusRequest` has no time.

**Test.** `TestCopyOfTheTallyMakesNoSecondProposal`, `TestExcludedRelayConsentsToOneCommitment`, and the promise check's `consents_*` and `proposal_forgotten_*`. The simulation now forbids a second masked sum in every schedule.
