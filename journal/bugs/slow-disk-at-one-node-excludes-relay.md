# A slow disk at one of the tally's nodes excluded a healthy relay

**Found by** an independent model, testing the collectors.

**Symptom.** Each fsync at one of three nodes took 2.3 s, which is no stall. With a `report_grace` of 4 s, a relay was `no_report` in about two of three runs.

**Cause.** The node held the relay's report, so the relay stayed. The node moved the deadline for that, but the same disk blocked its steps and its answers to the coordinator, which then closed the round.

**Wrong guess.** We first blamed the seal's wait for the node's log, which moved no deadline. That was a bug too, but the relay was still excluded.

**Fix.** A seal that waits for the log counts like a report that waits for its commit. A node's answer says whether it has either, and the others take that to last until its next answer, or until it is unreachable.

**A regression,** found by an independent model, testing the fix: a hung disk left an enrollment unstored for ever, and so held the round until just before its expiry. A node whose disk has stalled now counts only as down.

**Cost.** Such a delay can outlast its cause by one sync interval. The four rounds of the finder's scenario include every relay in 3 of 3 runs, and the first comes 20 to 28 s after its scheduled deadline instead of 11.

**Tests.** `TestSlowCommitAtASiblingMovesTheDeadlineUntilItsNextAnswer`, `TestSealThatWaitsForASlowDiskMovesTheDeadline`, `TestHungDiskAtASiblingMovesTheDeadlineOnlyAsAFailure`.
