# A network whose disks all preceded its first round denied its published rounds

**Found by** a model, reviewing the fix for [old disks](outage-is-no-witness.md).

**Symptom.** Every collector started from an empty disk, or from an image that preceded the first round. Each then said that the earlier rounds were not published, and marked no unknown period.

**Cause.** All time before the first known round counted as complete if the state directory preceded that round. That made a stopped node's disk a witness, and the lack of any record a proof.

**Fix.** A node that has not run since the creation of its directory vouches only for the time before that creation, so the rest is unknown unless a running node has witnessed it. A restart within one round of the first start hides no round, and marks nothing. No node denies a round that precedes both its first known round and its own start: it answers that no collector has a record.

**Limit.** With empty disks, or an empty disk beside old ones, the list of rounds does not mark the time before its first round. Every disk and message equals that of a new network, so the mark would be on every network's list, and `results` would always warn.

**Cost.** If all nodes of a new network are stopped at once, over a round after their first start and before the first round, that round follows an unknown period for good.

**Tests.** `TestDisksThatPrecedeTheFirstRoundMarkItsPeriodAsUnknown`, `TestEmptyDisksDenyNoEarlierRound`, `TestRestartOfANewNetworkWithinOneRoundIsNoUnknownPeriod`.
