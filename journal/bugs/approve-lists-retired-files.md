# During an upgrade, approve listed retired files as still approved

Found by an independent model, testing the operator's tools.

**How it showed.** Before a collector's first start after v0.2.0, `approve` printed "Still approved" for retired rosters, and for the one in use. The node itself retired them at its start.

**Cause.** The command read only the record of the file in use in `approved_directory`, which that start creates.

**Fix.** Without the record, the command takes the file in use from `state/files-in-use`, and applies the start's own rule to it in memory. Where that is missing too, as after restoring a backup of v0.2.0, it says that rounds may have retired the files.

**Cost.** None.

**Test.** `TestApproveBeforeTheUpgradedStartListsNoRetiredFile`.
