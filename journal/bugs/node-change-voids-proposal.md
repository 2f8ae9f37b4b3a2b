# A node replacement voided a successor that moved nobody

**Found by** an independent model, testing the runbooks.

**How it showed.** The keepers had endorsed a successor when a node of the tally was replaced at a new address. The tally's `endorse` then failed, and rounds stopped at the successor's start.

**Cause.** `propose` copies each collector's membership into the successor. The [check of addresses](successor-with-fewer-addresses-is-ignored.md) in `endorse` took the outdated copy for a move.

**Fix.** At `endorse`, the exact list of a former membership is no move. A first fix exempted every list with one common address, and [accepted real moves](endorse-accepts-overridden-move.md).

**Cost.** A node that never installed the copied membership, as after a restore from an older backup, still refuses.

**Test.** `TestNodeChangeAfterAProposalDoesNotPreventItsEndorsement`.
