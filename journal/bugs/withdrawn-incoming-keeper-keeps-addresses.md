# An incoming keeper's addresses outlive the withdrawal of its successor

**Found by** an independent model, testing the fixes to successors' addresses and endorsements.

**How it showed.** A successor added a keeper with several addresses, listed or from `node add`, and was withdrawn. A second one added the same key with one new address. The tally dialed the withdrawn addresses, and no round ran.

**Cause.** An incoming collector signs its addresses at once, and the others keep the record. `propose` checks only keys that the chain lists.

**Fix.** None was tried, for lack of time. Collectors could drop the records of unlisted keys, and `propose` could check every added entry.

**Cost.** Such a keeper needs its earlier addresses or a new key.

**Test.** `TestWithdrawnIncomingKeeperIsRefusedIfItsNewAddressWouldNotApply`, expected to fail. It covers the variant with `node add`.
