# A restored tally lost a block that had no result yet, and kept one that had ended

**Found by** reading the cost of [the previous fix](new-tally-unblocks-relays.md).

**Symptom.** An operator blocked a liar, and the tally was restored before the next result. The liar was included again, with a clean status. With daily rounds that window is a day. Conversely, a relay that was unblocked after the latest result was blocked again by a restore, or by the replacement of a node that still listed it.

**Cause.** A result was the only copy of `blocked_relays` outside the tally's disks, and shows the list of its own time.

**Fix.** The tally signs each edit, with a time above that of every edit that it knows. All collectors store the latest list of each tally, and pass it on in their polls, as they do memberships. A node blocks its own list, those of the siblings that answer, and the latest edit. That replaces the reading of results and the exchange of edit times.

- The list with which a node's state begins may stem from a backup. It is no edit, and only adds to the published list.
- A successor counts a predecessor's list as no later than the end of that generation, so a stolen former key overrides no later edit. A predecessor ignores its successor's.

**Not chosen.** Unsigned copies, with which one keeper could block honest relays or unblock a liar. A command that waits for the keepers, since the interface is a file.

**Failed attempt.** The first version compared each key of the published list with each of the file, at every report. An independent model lost every round with 20,000 keys: `TestLongBlockListCostsNoRound`.

**Cost.** About 130 bytes, and 34 per relay, in one poll per edit and per restart. An edit is safe only after a keeper's next poll, which takes up to a minute. A backup's own `blocked_relays` still blocks, since the operator may have edited it before the start. A thief of a former key, with a keeper's help, can change what a successor inherits until that one's first edit; `status` names each inherited block.

A tally whose disk dies under v0.4.0 has published no list, and an independent model showed that its restore lost the block. So a restored tally that finds no list starts from the latest result: `TestOnlyARestoredTallyWithoutAListInheritsTheBlocksOfTheLatestResult`. An unblock since that result is then lost, and `status` names the relay.

That rule omitted the restored node's siblings, whose disks are empty. One of them included the liar while node 0 was still fetching the results. A model found that with seed 95 of the simulation's `blocks`, once that had slow fetches. The rule now holds for every node that is newer than the result's round.

**Tests.** `TestNewTallyInheritsABlockThatHasNoResult`, `TestNewTallyInheritsAnUnblock`, `TestListOfABackupOnlyAddsToTheLatestEdit`, `TestKeeperCannotForgeABlockList`, `TestRestartedKeepersReturnTheLatestBlockListToATallyWithoutState`, `TestSuccessorInheritsTheBlockListUntilItsOwnEdit`.
