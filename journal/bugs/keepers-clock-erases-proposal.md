# The keepers' time made the tally delete its proposal and sign a second

Found by an independent model, reviewing the code as dishonest keepers.

**How it showed.** The keepers added an hour to their time for 3 s. A fault-free tally of three nodes then signed two proposals, whose difference was one relay's count.

**Cause.** The agreed time alone deleted a round's registers, and that time can go back. A start also deleted the registers of a round whose ledger record was missing or corrupt.

**Fix.** The expiry only closes registers. One function deletes them, and only once the round has a result or a majority of abort votes. The age of a run or disk, which decides on a partial join, also needs a wall clock of the tally itself.

**Failed attempts.** Taking the later of the agreed time and the node's own clock lost every round when one node was down and another's clock was ahead. The earliest clock of the reachable nodes now counts (`TestNodeWhoseClockIsAheadJoinsNewRoundsWithOnePeer`).

**Cost.** A round that never gets an outcome keeps its registers: about 70 bytes per relay, and its sums.

**Test.** `TestKeeperClocksCannotCauseASecondProposal`, `TestCollectionFilesOutliveAMissingLedgerRecord`, `TestCollectionFilesEndOnlyWithASignedOutcome`, `TestKeeperClocksCannotBackdateARun`.
