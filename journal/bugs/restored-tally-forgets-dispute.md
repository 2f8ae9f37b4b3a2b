# A restored tally published a copied relay without the flag

**Found by** an independent model, testing the consent.

**How it showed.** A copy of an included relay told the tally while the draft waited for consents. The tally lost its disk, was restored, and published the relay without the copy's events and without `disputed`.

**Cause.** The tally rejected a notice for an included relay, and a rejected run never repeats it. The tally's disk had the only record.

**Fix.** [The keepers store each notice](../draft-sets-as-evidence.md) in the draft set. While the tally rebuilds that set, a notice flags a relay of it, as it would have without the loss. Excluding the relay would give another commitment, and cost the round.

**First attempt.** It told every refused run to retry until the signature. Another model showed that a relay which had only crashed, and was outside the set, then acknowledged nothing until the signature, also in later rounds (`TestConflictNoticeOfAnExcludedRelayAwaitsNoSignature`).

**Second attempt.** Only the copy of an included relay retried until the signature. A copy that stopped for good, or was told that the set lacked its relay, was still forgotten with the tally's disks.

**Test.** `TestPendingSetKeepsAConflictNotice`, `TestConflictNoticeFlagsARelayOfThePendingSet`, `TestNoticeAndConsentAwaitHalfOfTheKeepers`, `TestConflictNoticeOutlivesItsSenderAndTheTally`.
