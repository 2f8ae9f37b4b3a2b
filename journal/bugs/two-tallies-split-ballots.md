# Two tallies split the ballots of keeper 0's nodes

Found by an independent model, reproducing the known limits.

**How it showed.** With one node dead, and the other two partitioned and each reaching another tally, both erased their shares for different proposals. The round expired. After a first fix, the third node could still agree to both, and be lost before it received either ballot.

**Cause.** A ballot cannot be changed, and nothing made the nodes choose one proposal before they cast theirs.

**Fix.** A node of keeper 0 first obtains a sibling's agreement, and commits itself last. The sibling stores the request with its proposal. The third node can have a ballot only for its latest request, to which one of the two has then agreed, so they take the proposal of the latest such request that either has stored. That is Paxos with one round trip, since with three nodes the asker and the sibling are a majority. Of two that ask each other at once, the greater slot yields.

Any two ballots are equal. If both nodes had the same sibling's agreement, the later one was given the earlier one's proposal. If one had the other's, that one had either cast its ballot, and refused another proposal, or gave up its own request, and later counted the stored one or asked that same node.

**Tried or rejected.** Making the first agreement final moves the deadlock to the agreements. Storing only the digest blocks the round if the asker and its tally are both gone. Asking both siblings again after one has named a proposal can alternate between two for ever. Ordering by the proposals' digests made the timing depend on the masked sum, which the simulation's comparison of traces found.

**Still open.** The agreements are in `state/`. Ballots can still differ if the agreeing node loses that directory between the two requests, and the round is lost if it then loses its share too. Safety does not depend on them, and the simulation deletes them to test that. Storing them beside the share would leave only a corrupt file, but needs room for two proposals on the key volume.

**Cost.** One round trip at a replicated keeper 0 per round, which carries the proposal, and one write of it at each sibling.

**Test.** `TestTwoTalliesDoNotSplitTwoNodes`, `TestVoteSurvivesLossOfNodeThatWasAskedForTwoProposals`, `TestNodesNeverCastBallotsForDifferentProposals`; expected to fail: `TestVoteSurvivesLossOfNodeThatHasForgottenItsAgreement`.
