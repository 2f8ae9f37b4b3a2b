# A withdrawal was lost with a majority that a restored node never reached

**Found by** reading, while [the reset](../reset-after-lost-nodes.md) was designed.

**Symptom.** An operator restores node 0 while nodes 1 and 2 are down, and approves a roster there. Node 0 stops, the other two return, and a withdrawal at them exits with 0. Both are lost before node 0 reaches them. After `node replace`, node 0 and the new node approve the withdrawn roster.

**Cause.** Node 0 assumes that slots which have been silent since its reset know no later decision, so `ReadSiblingsForReplacement` performs no second reset. But those slots can be a majority that accepts commands.

**Fix.** Each replacement that reads no majority performs a reset. The record of silent slots is deleted.

**Cost.** The first replacement after a restore drops an approval that the operator has just repeated, and says so.

**Tests.** `TestLossOfAnUnreachedMajorityUndoesNoWithdrawal`, which was expected to fail. `TestOnlyAReplacementWithoutAMajorityDropsARepeatedDecision` replaces the test of the deleted exception. Another model planted a reset at every replacement, and at none, and it failed for both.
