# A replaced disk and an offline one gave the round key after the vote

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits)**, checked by a model that did not write the proof. Two offline disks have the same bytes whether their nodes return or are replaced. If they return and the third is lost, they must give the key.

Found by an independent model, reproducing the known limits.

**How it showed.** Node 2 was replaced, and node 1 was offline over the vote. Their disks gave the private key of the published round.

**Cause.** A replacement got the same share as its predecessor, so four shares existed and the vote erased two.

**Fix.** The secret derives from the XOR of the three pieces, and a share belongs to an *epoch*. A joiner for slot j asks both holders for the next epoch, once they are in the same one. Each computes it alone, by a one-way function of piece j, which they have and slot j lacks. The former share of slot j therefore combines with no new one, and two holders differ by at most one epoch.

A holder that is behind catches up when it sees the other's epoch. A ballot also carries its missing sum key piece, encrypted for each possible next epoch, so a sibling that has just advanced can complete it.

A breadth-first search of two holders and two replacements, in which replaced processes keep running, finds no two shares of one epoch after a vote (7,556 states), and that the vote stays reachable (3,557 states). The simulation now includes replaced disks in its check after a vote.

**Tried or rejected.** Giving a replacement no share leaves up to three rounds unable to survive a second failure. In the search, a ballot for its own epoch only loses the round, and a request while the holders differ puts them two epochs apart.

**What remains.** A key is refreshed only while two of its holders run. If two nodes are replaced at once before the start, their successors vote with a revision's key, and two of the three former disks still give the superseded one. That key unmasks only what relays sent under the superseded descriptor. No running node can change those disks. Take one execution in which they were destroyed, and one in which they are kept: the running nodes see the same in both, and two disks must suffice for a key, or no round would survive the loss of one. The simulation's first check of replaced disks included such keys, and failed on one (seed 5,000,310); it now covers the described key.

**Cost.** A join takes one more round trip, and one file replacement at each holder. Key files gain a record, ballots two fields, and sibling messages change. Keys that v0.2.0 created cannot be refreshed, so the rounds open at the upgrade keep the leak. A crash between the rename and the overwrite leaves the former share in unlinked blocks.

**Test.** `TestReplacedDisksAndOfflineDiskGiveNoKey`, `TestHoldersInDifferentEpochsCompleteEachOthersBallots`, `TestVoteSurvivesJoinAndRestartsAfterAnyTask`, `TestRefreshKeepsTheKeyAndExcludesOneSlot`, `TestReplicatedKeeperAfterVoteWithOfflineNodes`; `TestOnlyTwoOfflineDisksTogetherGiveTheirKeyAfterTheVote`.
