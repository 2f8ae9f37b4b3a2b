# A collector on an old disk refuses a recent return to an earlier file (partly open)

Found by the model that wrote [the replay of missed rounds](restore-revives-retired-approval.md), and shown on real processes by an independent model.

**How it shows.** Rounds use S, and all collectors then return to the earlier A. A collector whose whole directory is reverted to before that approval keeps S and refuses A, so no round is described until its operator approves A again.

**Cause.** A tally can withhold a descriptor with A that was signed before S came into use, and deliver it later. A node must not take that for a return to A.

**Fix.** Such a descriptor is at most four rounds later than the last one with S. If rounds have used A for longer when the node starts, it adopts A. A node from `restore` always does.

**Still open** within those four rounds. The reverted node and one that gets a withheld descriptor hold the same approvals and the same signed rounds, so the node keeps the safe reading, and drops its pending approvals. A sibling with the approval ends that.

**Test.** `TestNodeRetiresWhatTheRoundsThatItHasMissedHaveRetired`, whose case "rollback between pending files" is expected to fail without a restore.
