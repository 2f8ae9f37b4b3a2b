# The tally knew of a relay's copy, and published its total without a flag

Found by an independent model, testing known limits.

**How it showed.** Two runs of a relay each had a daemon. One reported. The other's notice came after the shards had closed, or after the first run had stopped. The relay was included with the first run's events only, and nothing said so.

**Cause.** A sum cannot give a report back without the reporting run, and a result had no way to say that an included relay was in doubt.

**Fix.** Each node logs every notice. When the relays have consented, the coordinator stores the included relays that have a notice at any node, or a disputed record, beside the draft. The signed proposal lists them as `disputed`, and every output flags the round.

**Failed attempt.** A notice after the closing at first stayed at its node until the consent, and was lost with it, as an independent model showed. The nodes now pass it on in their polls (`TestLateConflictOutlivesTheNodeThatHadItsNotice`).

**Rejected.**

- *Publishing nothing.* Any listed relay could then block every round with one notice, and so would one relay that is reverted to an older disk after a complete report.
- *Keeping single reports in order to subtract them.* The tally promises to store none, and its memory does not outlive a restart or a change of node.

**Cost.** One more write of the proposal's register, and the optional fields `disputed` and `disputed_count` of format 3. A flagged total may also be complete. A round that v0.2.0 has described has no flag. [What remains](copy-reaches-tally-after-closing.md).

**Test.** `TestConflictThatCannotBeSubtractedIsFlaggedInTheResult`, `TestEveryOutputMarksADisputedRelay`.
