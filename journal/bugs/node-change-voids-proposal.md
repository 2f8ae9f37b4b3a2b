# A node replacement voided a successor that moved nobody

**Found by** an independent model, testing the runbooks.

**How it showed.** The keepers had endorsed a successor when a node of the tally was replaced at a new address. The tally's `endorse` then failed, and rounds stopped at the successor's start.

**Cause.** `propose` copies each collector's membership into the successor. The [check of addresses](successor-with-fewer-addresses-is-ignored.md) in `endorse` took the outdated copy for a move.

**Fix.** At `endorse`, a list that shares an address with the installed membership is no move. `propose` knows which addresses were requested, and still checks them exactly.

**Cost.** `endorse` does not notice a partial move that `propose` has not refused. If every copied address is replaced before the endorsement, the change still needs a new proposal.

**Test.** `TestNodeChangeAfterAProposalDoesNotPreventItsEndorsement`.
