# A replicated tally whose clocks are all ahead loses rounds while a node is down

**Found by** an independent model, testing collectors' clocks.

**How it showed.** The clocks of the tally's three nodes were an hour ahead, and one node was destroyed. The next round to be described expired without a report. If the disks had been dated by a correct clock, it was published shortly before its expiry. No total was wrong.

**Cause.** A node joins a round's registers with one peer only if its run, or as a last resort its disk, is older than the round. Both are dated by the later of the agreed time and the tally's own clocks (`readLaterClock`). If their lead exceeds the run's age at the middle of the enroll window, the run seems to have started during the round.

**Why clocks cannot decide it.** A node reads the same ones if the tally's are right, it has restarted on a reverted disk, and [the keepers backdate its run](keepers-clock-erases-proposal.md). Joining then can lose a confirmed report.

**Fix.** The descriptor lists the random IDs of the runs that its drafter knows. The registers are named by its digest, so a listed run precedes them. Having accepted the draft would not be enough, since a reverted node can accept it again.

**Cost.** 9 bytes per node in a descriptor. A node that restarts between the draft and the start is still dated by the clocks, so with all of them ahead it needs both peers for that round.

**Test.** `TestNodesWhoseClocksAreAllAheadJoinNewRoundsWithOnePeer`.
