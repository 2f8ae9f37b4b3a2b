# A replicated tally whose clocks are all ahead loses rounds while a node is down

**Found by** an independent model, testing collectors' clocks.

**How it showed.** The clocks of the tally's three nodes were an hour ahead, and one node was destroyed. The next round to be described expired without a report. If the disks had been dated by a correct clock, it was published shortly before its expiry. No total was wrong.

**Cause.** A node joins a round's registers with one peer only if its run, or as a last resort its disk, is older than the round. Both are dated by the later of the agreed time and the tally's own clocks (`readLaterClock`). If their lead exceeds the run's age at the middle of the enroll window, the run seems to have started during the round.

**Why it is open.** No fix was built, for lack of time. The clocks alone cannot decide it: a node reads the same ones if the tally's are right, it has restarted on a reverted disk, and [the keepers backdate its run](keepers-clock-erases-proposal.md). Joining then can lose a confirmed report.

**What remains to try.** Evidence without a clock: a run that has drawn random content of a descriptor precedes its registers. Today only distinct counts add such content, and only on the node that drafts. Having accepted the draft is not enough, since a reverted node can accept it again.

**Workaround.** Correct the clock of one running node, or bring the third back. Health reports the skew.

**Cost.** None, since nothing has changed.

**Test.** `TestNodesWhoseClocksAreAllAheadJoinNewRoundsWithOnePeer`, expected to fail.
