# `node add` makes a withdrawn successor's address permanent

**Found by** an independent model, testing the fixes to successors' addresses and endorsements.

**How it showed.** A keeper alone endorsed its move, ran `node add` after the start, and withdrew. The others dialed the withdrawn address, and no round ran.

**Cause.** `createNode` signs the started successor's addresses with a version above 0, which overrides every generation's list.

**Fix.** `node add` refuses a list that differs, at any index, from the one that would apply after a withdrawal, until the successor is fully endorsed or has a round at this node.

**Cost.** A collector that has just moved waits for that round, or installs the final file. [`node replace`](node-replace-overrides-pending-address.md) is never refused for this, and with a new address has the same effect.

**Test.** `TestAddedNodeDoesNotKeepAWithdrawnAddress`.
