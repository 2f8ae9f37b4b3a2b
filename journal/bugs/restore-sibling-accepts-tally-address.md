# A mistyped `--sibling` evicted a healthy node

**Found by** an independent model, checking earlier notes.

**Symptom.** With the siblings paused, the tally's address or an unused one was accepted, and the open rounds expired.

**Cause.** Only `--address` was compared with the other collectors' addresses, and the operator's list superseded the reported one silently.

**Fix.** Every new address is compared. A sibling's address that differs from the reported one needs `--force`, which is for a list that a thief has forged. Any command that supersedes a reported list prints both.

**Cost.** One flag after a theft.

**Tests.** `TestSiblingFlagAcceptsAKeeperOfTwoNodesAndNoOtherCollectorsAddress`, `TestKeeperWhoseFilesPrecedeTheGrowthSignsOnlyTheSiblingsThatItsOperatorNames`.
