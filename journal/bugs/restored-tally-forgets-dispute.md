# Partly open: a restored tally published a copied relay without the flag

**Found by** an independent model, testing the consent.

**How it showed.** A copy of an included relay told the tally while the draft waited for consents. The tally lost its disk, was restored, and published the relay without the copy's events and without `disputed`.

**Cause.** The tally rejected a notice for an included relay, and a rejected run never repeats it. The tally's disk had the only record.

**Fix.** Until the relay is excluded or the proposal is signed, the tally answers that the copy should retry. The [draft set](restored-tally-drafts-another-set.md) also lists the notices, which covers a copy that is gone or returns late. While the tally rebuilds that set, a notice flags a relay of it, as it would have without the loss. Excluding the relay would give another commitment, and cost the round.

**Cost.** A copy retries until the signature.

**Still open.** A copy that stops for good, or stays cut off until the signature, is forgotten if the tally loses its disks before the keepers have a draft set with its notice. The keepers would have to store each notice.

**Test.** `TestDraftSetKeepsAConflictNotice`, `TestConflictNoticeFlagsARelayOfTheDraftSet`, `TestConflictNoticeIsRepeatedUntilTheProposalIsSigned`. A test that expected the rejection of a notice for an included relay now expects the retry. Expected to fail: `TestConflictNoticeOutlivesItsSenderAndTheTally`.
