# Two tallies split the ballots of keeper 0's nodes

Found by an independent model, reproducing the known limits.

**How it showed.** With one node dead, and the other two partitioned and each reaching another tally, both erased their shares for different proposals. The round expired.

**Cause.** A node cast its ballot before any sibling had seen the proposal.

**Fix.** A node of keeper 0 first obtains a sibling's agreement. Of two that ask each other at once, the greater slot yields. Two nodes alone therefore never split.

**Tried or rejected.** Making the agreement durable and final moves the deadlock to the agreements. Ordering by the proposals' digests made the timing depend on the masked sum, which the simulation's comparison of traces found.

**Still open.** The third node can agree to both proposals, and be lost for good before it receives either ballot. Closing that needs the proposal chosen by Paxos, with promises stored beside each share and the whole proposal in the exchange.

**Cost.** One round trip at keeper 0 per round, and a new sibling message.

**Test.** `TestTwoTalliesDoNotSplitTwoNodes`; expected to fail: `TestVoteSurvivesLossOfNodeThatAgreedToTwoProposals`.
