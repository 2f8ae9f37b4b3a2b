# Two tallies split the ballots of keeper 0's nodes

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits) for a node whose two directories are reverted**, checked by a model that did not write the proof. The two running nodes have the same files and messages in both executions, and must vote in the one with a single fault. The test asserts that the round then has no vote.

Found by an independent model, reproducing the known limits.

**How it showed.** With one node dead, and the other two partitioned and each reaching another tally, both erased their shares for different proposals. The round expired. After a first fix, the third node could still agree to both, and be lost before it received either ballot.

**Cause.** A ballot cannot be changed, and nothing made the nodes choose one proposal before they cast theirs.

**Fix.** A node of keeper 0 first obtains a sibling's agreement, and commits itself last. The sibling stores the request with its proposal. The third node can have a ballot only for its latest request, to which one of the two has then agreed, so they take the proposal of the latest such request that either has stored. That is Paxos with one round trip, since with three nodes the asker and the sibling are a majority. Of two that ask each other at once, the greater slot yields.

Any two ballots are equal. If both nodes had the same sibling's agreement, the later one was given the earlier one's proposal. If one had the other's, that one had either cast its ballot, and refused another proposal, or gave up its own request, and later counted the stored one or asked that same node.

**Tried or rejected.** Making the first agreement final moves the deadlock to the agreements. Storing only the digest blocks the round if the asker and its tally are both gone. Asking both siblings again after one has named a proposal can alternate between two for ever. Ordering by the proposals' digests made the timing depend on the masked sum, which the simulation's comparison of traces found.

The agreements were at first only in `state/`, whose loss or reversion let the agreeing node agree twice. A copy of their digests in `escrow-state` could be lost too while the share stayed, as a model saw that checked the argument for a limit. The digests are now in the file of the share. Moving the whole proposals there, as a first version did, overflowed a key volume of the documented size, which an independent model showed.

**Limit.** If both directories are reverted between the two requests, ballots can differ, and the round is lost if the node then fails for good. Take one execution in which the third node is cut off with a ballot under the forgotten agreement, and one in which it is dead and never had one. The other two have the same files and messages in both, and in the second they must vote. Refusing would lose the round without any second tally. Safety does not depend on the agreements, and the simulation deletes them to test that.

**Cost.** One round trip at a replicated keeper 0 per round, which carries the proposal, and two writes at each sibling. A node that has lost `state/` knows only the digest, so another tally's proposal waits until the asker or its tally returns.

**Test.** `TestTwoTalliesDoNotSplitTwoNodes`, `TestVoteSurvivesLossOfNodeThatWasAskedForTwoProposals`, `TestAgreementSurvivesLossOfEveryFileButTheShare`, `TestKeyDirectoryHoldsNoProposal`, `TestNodesNeverCastBallotsForDifferentProposals`, `TestNodeWhoseWholeDiskIsRevertedCausesNoSecondVote`.
