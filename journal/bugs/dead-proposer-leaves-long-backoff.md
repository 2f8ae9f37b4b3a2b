# A proposer that died after its prepare request blocked both other nodes until the expiry

**Found by** an independent model, testing the [fix for slow disks](slow-disks-delay-proposal.md), which had caused it.

**How it showed.** Writes of tally nodes 1 and 2 took 4.4 s. Node 0 was killed between its preparation and its commit, and the disks recovered, 15.5 s before the expiry. The round expired with all relays reported.

**Cause.** A backoff after a preemption lasts four to eight writes, here 18 to 35 s. Only the other proposer's commit ended it early.

**Fix.** A backoff also ends when the proposer of the highest ballot that the node has seen becomes unreachable. If that proposer was unreachable already when its ballot arrived, the backoff applies in full. Otherwise a node that only receives would preempt every attempt of its siblings, and two nodes with a cut link would preempt each other through the third.

**Cost.** One failed poll of a running proposer can cost it one attempt. A proposer that dies while it is unreachable already still delays the node by one backoff.

**Test.** `TestBackoffEndsWhenTheOtherProposerBecomesUnreachable`. `TestBackoffAppliesToARequestFromAnUnreachableProposer` covers the one-way link.
