# A key was bound to a proposal that nobody had

Found by an independent model, reproducing the known limits.

**How it showed.** Keeper 0 failed between binding its key and storing the ballot, and the tally lost its disk. The round expired.

**Cause.** The digest was durable before the proposal.

**Fix.** Keeper 0 stores the proposal in its ledger first, and votes for that one after a restart.

**Tried or rejected.** Always preferring the stored proposal blocked the round when an old state directory had let a second one be stored. Once the key refuses the stored one, the offered one is tried.

**Cost.** One more write of the proposal at keeper 0. Losing its `state/` as well still loses the round.

**Test.** `TestBoundKeyVotesForItsProposalAfterTheTallyHasLostIt`.
