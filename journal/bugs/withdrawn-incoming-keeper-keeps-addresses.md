# An incoming keeper's addresses outlive the withdrawal of its successor

**Found by** an independent model, testing the fixes to successors' addresses and endorsements.

**How it showed.** A successor added a keeper with several addresses, listed or from `node add`, and was withdrawn. A second one added the same key with one new address. The tally dialed the withdrawn addresses, and no round ran.

**Cause.** An incoming collector signed its addresses at once, and the others kept the record. `propose` checked only keys that the chain lists.

**Fix.** An incoming collector's listed addresses are [provisional](withdrawn-successor-keeps-addresses.md) like any that a successor changes, so a keeper does not sign them before the tally has the successor. A withdrawal drops the records of version 0 of the collectors that the successor added. For a record from `node add`, `propose` and `endorse` [refuse an entry that would not apply](returning-keeper-with-fewer-nodes.md).

**Cost.** A keeper that has run `node add` needs those addresses or a new key. An incoming tally can sign before the successor is final. Its record survives if keepers endorse a second successor with its key without withdrawing first, or while it still runs the first.

**Test.** `TestIncomingKeeperSignsItsAddressesOnceTheTallyHasTheSuccessor`, `TestWithdrawalDropsTheListedAddressesOfAnIncomingCollector`, `TestWithdrawnIncomingKeeperIsRefusedIfItsNewAddressWouldNotApply`.
