# The escrow's writes stopped rounds on slow disks

Found by an independent model, trying to break [the escrow](key-with-two-shares.md), which caused it.

**How it showed.** With 20 s rounds, a 10 s enroll window and syncs of 0.4 s at all three nodes of a keeper, no further round was described. The code before the escrow published them.

**Cause.** A node stored its escrow state after every change, 7 to 11 times per round, under the lock that all decisions need. A key then took longer than the tally's 0.7 s, so the tally asked the other two nodes as well. Each created a key, which tripled the writes, and the competing offers failed.

**Fix.** A node stores the changes in one write, before its next message to a sibling. A crash before that is like one before the messages that caused them. A node that has answered a sibling's earlier probe waits for that key while the sibling's polls show that it is still at work, for at most half of the tally's timeout and of the time until the start. The key deadlines and part counts, for which no message waits, are written outside the lock. Without that, one run in eight still lost a round at 0.4 s.

| Sync | Before the escrow | With it | Fixed |
|---|---|---|---|
| 0.4 s | 4 of 4 rounds, in six runs | 2 | 4, in six runs |
| 0.5 s | 3, in two runs | 0 | 1 and 2 |

These are runs of real processes, whose syncs a seccomp filter delayed. A node still syncs about 40 times per round, against about 30 before the escrow, so the limit remains somewhat lower: a fiftieth of a round per sync.

**Tried or rejected.** A fixed wait of two poll intervals ended too early on these disks, and too late after a restart of the creator. Deferring the escrow itself past the share left a holder without it after a crash, as an independent model showed, so that write stays. Announcing the earlier probe in the answer to the later one missed the usual case, since the slow creator answers last.

**Cost.** If the creator is paused between its probe and its offer, a sibling that the tally asks meanwhile answers up to a poll interval later. Probes and polls have one more field.

**Test.** `TestKeyCreationBatchesTheWritesOfTheEscrowState`, `TestNodeThatCrashesAfterStoringItsShareHasTheEscrow`, `TestRequestsToEveryNodeCreateOneKey`, `TestNodeCreatesAKeyIfTheEarlierProbeGivesNone`.
