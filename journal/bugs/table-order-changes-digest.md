# The order of a measurement's tables changed its digest

**Found by** an independent model, testing the roster commands and the results site.

**Symptom.** One keeper's copy had two tables swapped, and no round started.

**Cause.** The digest covered the file's order.

**Fix.** The digest by which collectors approve sorts statistics and distinct counts by name. The descriptor still has the tally's order, and keepers check its noise as it stands.

**Not chosen, or failed.** Sorting the measurement itself would reorder every user's output.

**Cost.** Printed measurement digests differ from v0.2.0's. No signed format holds them. Approving a mere reordering has no effect.

**Test.** `TestOrderOfTablesKeepsTheDigest`.
