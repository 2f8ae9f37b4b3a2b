# A tally that could not finish a round said that rounds go on

Found by two independent models, testing growth and partitions.

**How it showed.** A tally grew from three nodes to five, and two of the first three died. `status` and the site said "Rounds go on", and the lost round's reason named no collector. Nor did it when one of three nodes was dead and the others could not reach each other.

**Cause.** The majority was that of the present nodes, except for a round on node 0 alone. An observation knew only failed polls and keepers without enough key shares.

**Fix.** Status and observations take the majority of the round's own nodes. Keepers also observe a tally whose answering nodes all reach no sibling.

**Cost.** A new clause in a round's reason.

**Test.** `TestGrownTallyNeedsAMajorityOfTheRoundsNodes`, `TestReasonNamesATallyWhoseNodesDoNotReachEachOther`.
