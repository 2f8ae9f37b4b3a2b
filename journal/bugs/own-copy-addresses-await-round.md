# Addresses in a keeper's own copy of a successor awaited a round that needed them

**Found by** an independent model, testing the fixes to successors' addresses and endorsements.

**How it showed.** A successor had started and had no round. A keeper installed a copy with two more addresses, started those nodes, and lost node 0. The tally dialed only node 0, and no round ran.

**Cause.** An [earlier fix](withdrawn-successor-keeps-addresses.md) delayed the record of all changed addresses until the successor's first round.

**Fix.** That delay is undone, except for addresses that the collector's own endorsement covers. An edit invalidates the endorsement.

**Cost.** The earlier bug is partly open for addresses that a collector has not endorsed.

**Test.** `TestAddressesInAnEditedSuccessorApplyWithoutARound`.
