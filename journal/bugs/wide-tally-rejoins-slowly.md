# Open: a restarted majority of a wide tally needs 10 to 25 s to rejoin

**Found by** an independent model, testing the collectors. Partly fixed.

**Symptom.** A minority of the tally's nodes is lost, and the others restart one grace period before the expiry. With 9 or 16 nodes and a `report_grace` of 8 to 10 s, the round is aborted. With 16 nodes and 30 s it was published after 24.5 s. The shipped grace period is 10 minutes.

**Cause.** Every node joins every register. An attempt waits 2 s for the lost nodes, the joins preempt each other, and the backoff between attempts grows with the number of nodes, which bounds their requests.

**Fix, in part.** A node stops asking the unreachable nodes 2.5 s after it has found them missing. That rule had applied only to a node that started before the last grace period. Five nodes now publish with a grace period of 8 s in the simulation, where they lost the round.

**Failed attempt.** With [no attempt before that wait has ended](../experiments/join-only-after-waiting.patch), 9 nodes published 0.2 s before the expiry, and 16 still lost the round. It also makes every partial join depend on the ledger's polls.

**A second fix, in part.** A trace of every attempt showed three more delays:

| Delay | Change |
|---|---|
| The 2.5 s began only with an attempt, so the second one waited for the lost nodes too | They begin in any step. |
| A node that had joined prepared at once. One that had not refused, and the preparation then waited 2 to 3.5 s for the lost nodes | With five nodes or more, of which a bare majority is reachable, a preparation asks only those. |
| A join that is preempted everywhere is recorded nowhere, so the answers of that node count as another process's until it has tried again | None: that check fences a replaced process. |

The simulation's majority returns 8.5 s before the expiry. These are the seconds until the result, over seeds, with a dash for a lost round:

| Nodes | Before | First change | Both |
|---|---|---|---|
| 5 | 7.2 to 7.6, and one seed lost the round after an unrelated change | 6.1 to 7.4 | 5.1 to 7.6 |
| 9 | - (10 of 10) | 6.1 to 8.2, and - in 2 of 10 | 5.3 to 7.3, and 8.6 in 1 of 22 |
| 16 | - | Not run | - (4 of 4) |

With real processes on three cores, 9 nodes published after 6.6 and 7.2 s, and in one run before these changes after 8.3 s.

**Failed attempts.** Asking only the nodes that answered a register's previous join lost the round with 9 and 16 nodes. A backoff that follows the size of the majority instead of the tally made 9 nodes 1.5 s slower, and 16 still lost. [This patch](../experiments/join-backoff-by-majority.patch) has the latter.

**Cost.** Such a preparation fails if a reachable node has just died, although an unreachable one is back. The next follows the polls.

**What would end it.** One join for all registers of a node, which needs a new message.

**Tests.** `TestMajorityOfFiveNodesRejoinsWithinAShortGracePeriod`, `TestMajorityOfNineNodesRejoinsWithinAShortGracePeriod`; expected to fail: `TestMajorityOfSixteenNodesRejoinsWithinAShortGracePeriod`.
