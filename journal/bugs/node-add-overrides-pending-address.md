# `node add` overrode a pending successor's new address

**Found by** an independent model, testing the runbooks.

**How it showed.** All collectors endorsed a successor that moved a keeper, which then ran `node add`. It moved at the start, the others dialed its old address, and no round ran.

**Cause.** `node add` signed the present addresses, and that membership overrides every generation's list.

**Fix.** `node add` refuses a list that differs, at any index, from the one that would apply at the installed successor's start. [`node replace`](node-replace-overrides-pending-address.md) does not.

**Cost.** A collector that is about to move adds nodes after the move.

**Test.** `TestAddedNodeDoesNotOverrideAPendingAddress`.
