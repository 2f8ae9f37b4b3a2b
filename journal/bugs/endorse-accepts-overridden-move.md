# `network endorse` accepted a move that a membership overrode

**Found by** an independent model, testing the fixes to successors' addresses and endorsements.

**How it showed.** A proposal moved two nodes of a keeper, and one was replaced before the endorsement. Every command succeeded, the others dialed the old addresses, and no round ran after the move.

**Cause.** An [earlier fix](node-change-voids-proposal.md) took every list with one address of the membership for an outdated copy of it. A test case detected this, and that fix had inverted its expected value.

**Fix.** `membership.toml` keeps the lists of the last 16 records that it has held, and `endorse` exempts only those. The test case is restored.

**Cost.** The file gains the key `former_addresses` when its record is replaced. v0.2.0 refuses unknown keys, so a return to it needs that line deleted.

**Test.** `TestSuccessorIsRefusedIfItsNewAddressesWouldNotApply`, case "membership, node 1 moves".
