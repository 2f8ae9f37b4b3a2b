# Keepers signed a new draft without overflow words

**Found by** an independent model, reading [the check for overflows](total-wraps.md).

**Symptom.** A modified tally could describe a new round in format 2, whose totals can wrap unnoticed.

**Cause.** One predicate served both for the rounds that may finish, which include those of v0.2.0, and for the drafts that may be signed.

**Fix.** A keeper signs drafts of format 3 only.

**A wrong guess.** Format 2 seemed necessary for revisions of such rounds, and for a draft that is pending at the upgrade. The tally drafts both anew, in format 3 and with the next revision.

**Cost.** None.

**Test.** `TestKeeperSignsNoNewDraftWithoutOverflowWords`.
