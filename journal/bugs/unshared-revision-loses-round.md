# A tally node that returned with an unshared revision cost a round that was counting

**Found by** an independent model, testing the collectors under load.

**How it showed.** Two tally nodes described a round at once. One stored revision 2 and crashed, while all others and the relays had revision 1. It returned after the start, and every relay gave up the round. On overloaded cores, a revision 2 that was completed just after the start did the same.

**Cause.** Two nodes of a keeper can answer with different keys, and any difference from the registered draft raised the revision. The siblings never looked at a draft above their descriptor.

**Fix.**

- A registered draft keeps its keys until a keeper refuses to sign it.
- Every node completes a registered revision that its ledger lacks, [as for a first descriptor](unshared-descriptor-loses-round.md).
- A revision whose signatures arrive within a poll interval of the start, or later, is discarded, unless a key of the earlier one is lost.

**Rejected.** Ignoring a higher revision after the start. Relays may have either by then, and all collectors must choose the same.

**Cost.** A key that is lost between the draft and the signatures costs one more attempt.

**Test.** `TestSecondKeyOfAKeeperCausesNoRevision`, `TestSiblingsCompleteTheRevisionOfANodeThatHasFailed`, `TestRevisionThatIsSignedTooLateIsDiscarded`, `TestDraftThatAKeeperRefusesIsReplaced`.
