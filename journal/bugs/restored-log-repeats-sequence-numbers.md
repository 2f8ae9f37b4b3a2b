# A returning node's old approvals sorted after those that followed a restore

**Found by** an independent model, testing [the reset](../reset-after-lost-nodes.md).

**Symptom.** After a restore and a replacement, the third node returned with approvals that the backup lacked. An approval that had exited with 0 meanwhile vanished. Worse, the cutoff of signed rosters fell back to an old approval's time, and a withdrawn roster was followed and published with.

**Cause.** The restored node repeated the sequence numbers that its backup lacked. The reset marked the old entries, but they still were the last ones of the log.

**Fix.** Each entry has the ID of the latest reset that its node knew, which orders the log before the sequence number does. Only an entry of the same or a later epoch makes another old enough to be discarded.

**Not chosen.** Sorting marked entries first needs no clock, but the mark changes after the fact, so two nodes would discard different entries. A jump of the sequence number would discard the approval of a new collector's only file.

**Cost.** 15 bytes per entry after a reset. Two resets that do not know each other are ordered by their dates, which a wrong clock can invert. A repeated approval can then be lost again, but signed rosters wait for a person: `TestResetThatIsDatedAheadLetsNoEarlierRosterBeFollowed`.

**Tests.** `TestApprovalAfterARestoreFollowsThoseOfAReturningSibling`, `TestReturningSiblingDoesNotMoveTheCutoffOfSignedRostersBack`.
