# The escrow's writes stopped rounds on slow disks

Found by an independent model, trying to break [the escrow](key-with-two-shares.md), which caused it.

**How it showed.** With 20 s rounds, a 10 s enroll window and syncs of 0.4 s at all three nodes of a keeper, no further round was described. The code before the escrow published them.

**Cause.** A node stored its escrow state after every change, 7 to 11 times per round, under the lock that all decisions need. A key then took longer than the tally's 0.7 s, so the tally asked the other two nodes as well. Each created a key, which tripled the writes, and the competing offers failed.

**Fix.** A node stores the changes in one write, before its next message to a sibling. A crash before that is like one before the messages that caused them. A node that has answered a sibling's earlier probe waits for that key, for at most two poll intervals, and not for a sibling that is down.

| Sync | Before the escrow | With it | Fixed |
|---|---|---|---|
| 0.3 s | 4 of 4 rounds | 4 | not run |
| 0.4 s | 4 | 2 | 4 |
| 0.5 s | 3 | 0 | 2 |

These are single runs of real processes, whose syncs a seccomp filter delayed. With the fewer writes alone, 0.4 s published every round, but two of them needed a revision. The remaining writes still lower the limit, which is near a fiftieth of a round for these schedules.

**Tried or rejected.** Deferring the escrow itself past the share left a holder without it after a crash, as an independent model showed, so that write stays. Announcing the earlier probe in the answer to the later one missed the usual case, since the slow creator answers last.

**Cost.** If the creator restarts between its probe and its offer, a sibling that the tally has asked meanwhile answers up to two poll intervals later. Probes carry their start time.

**Test.** `TestKeyCreationBatchesTheWritesOfTheEscrowState`, `TestNodeThatCrashesAfterStoringItsShareHasTheEscrow`, `TestRequestsToEveryNodeCreateOneKey`, `TestNodeCreatesAKeyIfTheEarlierProbeGivesNone`.
