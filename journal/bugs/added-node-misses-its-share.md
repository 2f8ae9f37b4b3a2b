# An added node that is cut off at its first start can lack its share

**Found by** the simulation, with seed 22002170.

**How it showed.** A keeper grew to three nodes. Node 1 was cut off 6 ms after its first start, for 28 s. Node 2 stopped 0.6 s before node 1 returned, and stayed down. A round of that time was aborted with "too few nodes with the round key", although two nodes ran for 30 s before its expiry.

**Cause.** Not established. Node 1 probably had no share in escrow for a key that was created just after its first contact. The seed fails only since a relay writes its consents at every start, which is no part of this path but changes the schedule's timing.

**Why it is open.** No fix was tried.

**Cost.** None, since nothing has changed.

**Test.** `TestAddedNodeThatIsCutOffAtItsFirstStartObtainsItsShare`, expected to fail. It depends on the seed, so an unrelated change can hide the bug from it.
