# Keepers sign a new draft without overflow words

**Open.**

**Found by** an independent model, reading [the check for overflows](total-wraps.md).

**Symptom.** A modified tally can describe a new round in format 2, whose totals can wrap unnoticed. The result's `version` shows it, and such a tally can already shift the masked sum.

**Cause.** Keepers accept format 2 so that the rounds of v0.2.0 continue, and do not tell those from new ones.

**Next step, not attempted.** Allow format 2 only as a revision of such a round, without losing a round whose draft is pending at the upgrade.

**Test.** `TestKeeperSignsNoNewDraftWithoutOverflowWords`, expected to fail.
