# Open: a restarted majority of a wide tally needs 10 to 25 s to rejoin

**Found by** an independent model, testing the collectors. Partly fixed.

**Symptom.** A minority of the tally's nodes is lost, and the others restart one grace period before the expiry. With 9 or 16 nodes and a `report_grace` of 8 to 10 s, the round is aborted. With 16 nodes and 30 s it was published after 24.5 s. The shipped grace period is 10 minutes.

**Cause.** Every node joins every register. An attempt waits 2 s for the lost nodes, the joins preempt each other, and the backoff between attempts grows with the number of nodes, which bounds their requests.

**Fix, in part.** A node stops asking the unreachable nodes 2.5 s after it has found them missing. That rule had applied only to a node that started before the last grace period. Five nodes now publish with a grace period of 8 s in the simulation, where they lost the round.

**Failed attempt.** With [no attempt before that wait has ended](../experiments/join-only-after-waiting.patch), 9 nodes published 0.2 s before the expiry, and 16 still lost the round. It also makes every partial join depend on the ledger's polls.

**What would end it.** One join for all registers of a node, or a `report_grace` that validation ties to the number of nodes.

**Tests.** `TestMajorityOfFiveNodesRejoinsWithinAShortGracePeriod`; expected to fail: `TestMajorityOfNineNodesRejoinsWithinAShortGracePeriod`.
