# Long after a restore, a replacement dropped a confirmed approval

**Found by** an independent model, testing [the rule that a restore drops pending decisions](restore-revives-withdrawn-approval.md).

**Symptom.** A keeper was restored, and its other nodes replaced. Later, node 0 was replaced from node 1, and a file was approved before the new node started. Every node dropped that approval.

**Cause.** A new node inherited `UncopiedSlots`. Node 1 so had its own bit, which no copy clears, and passed it to the new node 0. That took its first copy from node 1 for the first after a restore.

**Fix.** Once `node add` or `node replace` is confirmed, both nodes clear the bits of their two slots, and of the slots that the collector does not have.

**Cost.** A third node keeps its bit of the replaced slot until its first copy from there. An approval that it learns from that copy alone is still dropped, and `status` reports it as missing.

**Test.** `TestReplacementClearsTheUncopiedSlotsOfBothNodes`.

[One rule](../reset-after-lost-nodes.md) has since replaced this fix. The test is now `TestApprovalBeforeTheStartOfAReplacementSurvivesAnEarlierReset`.
