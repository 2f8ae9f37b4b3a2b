# A relay that was only cut off was listed as a conflict

**Found by** an independent model, testing [the fix for restored copies](restored-copy-is-never-disputed.md), of which it was a regression.

**Symptom.** A relay is cut off from before a round's description until its grace period. The result named it as `conflict`, and not as `not_enrolled`. The totals were exact.

**Cause.** It cannot rule out a copy, so it sends a conflict notice, and the tally listed each relay with a notice alike.

**Fix.** The proposal names a relay `not_enrolled` if it has a conflict and no node has had an enrollment of it. Without an enrollment there is no first run to conflict with.

**Cost.** A tally that loses the enrollments with its disks names a true conflict `not_enrolled`. This fix was first dropped for that. But such a tally already names a relay so that has enrolled and died, and a partition is far more frequent than that loss. The relay is excluded either way.

**Not chosen.** A second kind of notice would keep both names, and changes the protocol.

**Test.** The simulation's `TestRelayThatIsOnlyCutOffIsNotListedAsAConflict` fails without the fix. `TestCopyIsFencedAlthoughMostKeepersHaveLostFiles` has the other side.
