# A keeper signed an abort vote and then a vote

Found by an independent model, following a lead.

**How it showed.** After a partition over the expiry, one node signed both. The certificate kept the other keeper from aborting, and the round stayed `unconfirmed`.

**Cause.** Only the consenting node recorded that it was aborting, and not the signing one.

**Fix.** A node is aborting once its ledger has its keeper's abort vote, and then signs no vote and supports no ballot.

**Tried or rejected.** Setting the record's flag before the signature would, after a crash in between, leave two aborting nodes that can neither vote nor abort once they learn of a chosen ballot.

**Cost.** None.

**Test.** `TestKeeperSignsNoVoteAfterItsAbortVote`.
