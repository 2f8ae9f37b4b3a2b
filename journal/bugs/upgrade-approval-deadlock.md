# An upgraded collector could correct neither its measurement nor its roster

Found by an independent model, testing the operator's tools.

**How it showed.** Each approval was refused for the other kind's old file.

**Cause.** Only the kind being approved could be invalid.

**Fix.** `approve` ignores an invalid previous file of either kind, and a node needs only the latest of each to be valid.

**Cost.** None.

**Test.** `TestMeasurementAndRosterOfAnEarlierReleaseAreBothCorrected`.
