# Partly open: a restored tally published a copied relay without the flag

**Found by** an independent model, testing the consent.

**How it showed.** A copy of an included relay told the tally while the draft waited for consents. The tally lost its disk, was restored, and published the relay without the copy's events and without `disputed`.

**Cause.** The tally rejected a notice for an included relay, and a rejected run never repeats it. The tally's disk had the only record.

**Fix.** While it includes the relay and has signed no proposal, the tally answers that the copy should retry. The [draft set](restored-tally-drafts-another-set.md) also lists the notices, which covers a copy that is gone or returns late. While the tally rebuilds that set, a notice flags a relay of it, as it would have without the loss. Excluding the relay would give another commitment, and cost the round.

**First attempt.** It told every refused run to retry. Another model showed that a relay which had only crashed, and was outside the set, then acknowledged nothing until the signature, also in later rounds (`TestConflictNoticeOfAnExcludedRelayAwaitsNoSignature`).

**Cost.** A copy of an included relay retries until the signature, and acknowledges nothing meanwhile.

**Still open.** A copy that stops for good, stays cut off until the signature, or was told that the set lacks its relay, is forgotten if the tally loses its disks before the keepers have a draft set with its notice. The keepers would have to store each notice.

**Test.** `TestDraftSetKeepsAConflictNotice`, `TestConflictNoticeFlagsARelayOfTheDraftSet`, `TestConflictNoticeIsRepeatedUntilTheProposalIsSigned`. A test that expected the rejection of a notice for an included relay now expects the retry. Expected to fail: `TestConflictNoticeOutlivesItsSenderAndTheTally`.
