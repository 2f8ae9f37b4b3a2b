# A returning keeper's new address was ignored

**Found by** an independent model, testing the runbooks.

**How it showed.** A keeper that had run `node add` was removed, and added again with the same key and a new address. Every command succeeded, the tally dialed the old addresses, and no round ran.

**Cause.** Memberships outlive a removal, and `propose` checked only the collectors of the latest generation.

**Fix.** `propose` also checks each returning collector against its last entry and its stored membership.

**Cost.** Such a collector returns with its last entry or its membership's addresses, or with a new key. A proposer that never learned the membership cannot check it.

**Test.** `TestReturningKeeperIsRefusedIfItsNewAddressWouldNotApply`.
