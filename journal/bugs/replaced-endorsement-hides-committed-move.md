# A keeper that replaced its endorsement during the commit never fetched its own move

**Found by** the simulation, in 1 of 1,500 schedules of the profile `commands` (seed 1003716).

**Symptom.** A keeper of three nodes endorsed a successor that moves one of them, and then another proposal while the tally committed the first. Both commands exited with 0, and no round of the successor was described.

**Cause.** Replacing an endorsement withdraws it, but did not ask the tally as `network install` does. A node [fetches a move of its keeper](restored-node-adopts-foreign-sibling.md) only if that is its latest endorsement.

**Wrong guess.** That a recent change to the signing of files had caused it.

**Fix.** A keeper's `endorse` first withdraws an endorsement that can still be committed, in the same way as `install`. If the tally has committed it, the command fails, and the record keeps it.

**Not chosen.** Fetching any successor whose digest was once endorsed. A digest does not cover the moves.

**Cost.** Such a replacement needs most of the tally's nodes.

**Test.** `TestKeeperDoesNotReplaceItsEndorsementOfACommittedSuccessor`.
