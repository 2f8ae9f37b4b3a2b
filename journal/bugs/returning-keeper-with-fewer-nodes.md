# `network propose` accepts a returning keeper with fewer addresses than it has

**Found by** an independent model, testing the fixes to successors' addresses and endorsements.

**How it showed.** A keeper grew to three nodes, was removed, and returned with one node and its original entry. The proposal and all endorsements succeeded, and no round ran.

**Cause.** `checkAddressChanges` skips an entry that equals the last one in the chain, and the membership outlives the removal.

**Fix.** None was tried, for lack of time. `propose` could compare a returning entry with the membership's addresses.

**Cost.** No round runs until most of the keeper's former nodes do.

**Test.** `TestReturningKeeperIsRefusedWithFewerAddresses`, expected to fail.
