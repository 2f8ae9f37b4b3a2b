# The upgrade from v0.2.0 revives retired measurements

**Found by** an independent model, testing upgrades of collectors with several nodes.

**How it showed.** Rounds used a measurement with epsilon 0.9, and then one with 0.1. The tally alone approved the first again. After the upgrade the keepers signed it, although none had approved it again.

**Cause.** The usage record holds the measurement as v0.2.0 parsed it, and no entry has that digest if the default bound of `rejected_events` has changed. `applyUsage` found the entry by its declarations, and `findRetired` did not. It therefore retired none of the imported entries that siblings supplied later. Those have other versions if `node add` followed 9 or more approvals.

**Fix.** Both call `resolveDigest`. The other uses of the record's digest stay exact. The same text as this release parses it must remain pending. `ListReplaced` matches descriptors, and one that v0.2.0 has signed has no entry's digest either.

**Cost.** None.

**Test.** `TestSiblingRevivesNoMeasurementIfTheUpgradeChangesTheDigestInUse`.
