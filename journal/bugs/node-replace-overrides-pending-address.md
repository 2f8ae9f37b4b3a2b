# `node replace` overrides a pending successor's new addresses

> Fixed by [the commit point of a successor](../successor-commit-point.md), which replaces the mechanism below. The command signs one membership for each entry. `TestReplacedNodeDoesNotOverrideAPendingAddress` asserts it.

**Found by** an independent model, testing the runbooks.

**How it showed.** In a unit test, as a variant of the [bug in `node add`](node-add-overrides-pending-address.md). A collector has several addresses from `init`, and an installed successor moves a node. After `node replace` with a new address, that move no longer applies.

**Cause.** The command signs the present addresses, and that membership overrides every generation's list.

**Fix.** None. The command now says that the move no longer applies. The refusal of `node add` was considered and not implemented: it would leave a dead node unreplaced until the successor's start. A membership with a start time would change the protocol, and was not tried. Applying the successor's changes to the membership index by index was analyzed and not implemented. With generations `[a, b, c]` and `[a, d, c]` and the membership `[a, b, e]`, the other collectors cannot tell a pending move to `d` from a proposal that copied `d` before the node returned to `b`.

**Cost.** A node that moves as planned is unreachable until the operator runs `node replace` for it. Rounds stop if most nodes move. After the start, the command likewise keeps the successor's addresses in force beyond a withdrawal.

**Test.** `TestReplacedNodeDoesNotOverrideAPendingAddress`, expected to fail.
