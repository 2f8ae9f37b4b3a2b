# `network propose` accepts a returning keeper with fewer addresses than it has

**Found by** an independent model, testing the fixes to successors' addresses and endorsements.

**How it showed.** A keeper grew to three nodes, was removed, and returned with one node and its original entry. The proposal and all endorsements succeeded, and no round ran.

**Cause.** `checkAddressChanges` skipped an entry that equals the last one in the chain, and the membership outlives the removal.

**Fix.** `propose` and `endorse` compare every entry that a successor adds with the stored membership of its key (`checkAddedCollectors`). The error lists the addresses that would apply.

**Cost.** A keeper returns with all its last addresses or a new key.

**Test.** `TestReturningKeeperIsRefusedWithFewerAddresses`.
