# `node add` makes a withdrawn successor's address permanent

**Found by** an independent model, testing the fixes to successors' addresses and endorsements.

**How it showed.** A keeper alone endorsed its move, ran `node add` after the start, and withdrew. The others dialed the withdrawn address, and no round ran.

**Cause.** `createNode` signs the started successor's addresses with a version above 0, which overrides every generation's list.

**Fix.** None was tried, for lack of time. `node add` could refuse to sign changed addresses until their successor has a round.

**Cost.** No round runs while the keeper is unreachable at the signed addresses.

**Test.** `TestAddedNodeDoesNotKeepAWithdrawnAddress`, expected to fail.
