# A successor that gave a collector fewer addresses was ignored

**Found by** an independent model, testing the runbooks.

**How it showed.** A keeper had two addresses from `init`, and a successor gave it one new address. Every command succeeded. After the move the tally still dialed the old addresses, and no round ran.

**Cause.** Nodes spread the network file's addresses as a membership of version 0, which overrides any shorter list. The check in `endorse` knew only later versions, and compared only the first address.

**Fix.** `propose` and `endorse` compute the addresses that would be in force as the nodes do, and refuse a changed list that differs from them. Applying the shorter list was rejected: open rounds still need a majority of their nodes.

**Cost.** A successor cannot reduce a collector's nodes unless it changes the key. `endorse` accepts the list of [an earlier membership](node-change-voids-proposal.md). `network install` does not check an edited file, which relays may have already.

**Test.** `TestSuccessorIsRefusedIfItsNewAddressesWouldNotApply`.
