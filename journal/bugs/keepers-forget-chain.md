# Keepers forgot a relay's chain, and a second run was included

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits)**, checked by a model that did not write the proof. A report needs every keeper, so it is accepted only if no running party has a record of the earlier run. The execution without that run must include the relay. A minority's damage marks, or a node that is down, can occur in both.

Found by an independent model, reproducing the known limits.

**How it showed.** With an old `state/` at one node of each keeper while another was down, a restarted relay was included without 5,000,000 confirmed events.

**Cause.** The part log was in `state/`, so a node could keep its key and lose the chains that it had confirmed under it. An old log also has the marker of completeness.

**Fix.** The log is in the round key directory, which is never restored: a node loses both or neither. Logs of both releases are moved there at the start. The tally compares chains too.

An independent model pointed out that a crashed relay with an intact disk need not rely on the keepers. It now syncs each held chain to the file `chains` before its first acknowledgment, and signs no enrollment that forks a stored chain. Writing before the enrollment instead would have excluded a relay that crashes while the keepers are down. If the write fails, the relay acknowledges all the same, because a full disk must not cost the round, and repeats it.

It also pointed out that a keeper knows when it has truncated a corrupt log. A damage record now replaces the removed part, in a way that no crash undoes. A log with fewer parts than `state/part-counts` shows, at most one sync interval earlier, gets that record too. That file repeats the mark, since an independent model showed that a second damage removed it. Tags of later parts have `MayConflict`, and the tally refuses an enrollment as a conflict once a majority of the keepers set it: only such a majority can have confirmed another run, and forgotten it. A node of three clears the damage when it has merged the undamaged logs of both siblings.

**Tried or rejected.** If a damaged keeper refused the relays that it does not list, one bad sector would exclude all that enroll later, and it would still hold a fork of a chain whose end it has lost. Taking every missing log for damaged cost a whole round whose enrollment had not begun. Waiting for every keeper's tag, or merging both siblings after every start, would hold back all acknowledgments during an ordinary outage. A separate file of chains needs a second sync per batch, and would not keep the parts.

**What remains.** A keeper whose two directories are both reverted holds a second chain, and so does one whose log ends in what looks like a torn append of parts that it has not counted yet. A wrong total needs that at a majority of keepers, and a tally that has forgotten too. For a copied or reverted relay and reverted disks no fix exists. Take one execution in which a run enrolled, acknowledged events and died, and all those disks went back to before the enrollment, and one in which that run never started. Every party has the same state in both, and in the second the relay must be included.

**Cost.** The key volume holds about 1.4 KB per relay and open round. A node that loses only its keys loses its chains too. A relay replaces one small file per enrollment, and a keeper one per sync interval in which it gets parts. Damage at most keepers excludes the relays that enroll or restart later in that round. If the tally then loses all its disks too, every relay enrolls again, so those whose parts were lost are excluded, and the round can end without a result. No collector then knows whether another run of such a relay was confirmed.

**Test.** `TestCrashedRelayBeginsNoSecondChainAtCollectorsThatHaveForgottenTheFirst`, `TestAcknowledgmentWaitsForTheWriteOfTheChain`, `TestCopyIsFencedAlthoughMostKeepersHaveLostFiles`, `TestKeeperWithEmptyStateRefusesSecondChain`, `TestNodeWithOldStateRefusesSecondChainWhileTheOtherHolderIsDown`, `TestPartLogsOfReleasesAndOfMergedDirectoriesAreImported`, `TestCorruptionRecordReplacesCorruptPartsButNoTornAppend`, `TestEnrollmentIsRefusedOnlyIfMostKeepersMayHaveForgottenAChain`, and those of `internal/keeper/damage_test.go`; `TestKeeperHoldsASecondChainOnlyIfBothDirectoriesAreReverted`.
