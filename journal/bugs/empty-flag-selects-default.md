# An empty path or address selected the default, and a backup could spoil the approvals

**Found by** an independent model, testing the operator's tools.

**Symptom.** With an unset variable, `roster sign --network ""` signed for every network, `plan --measurement ""` planned the shipped file, and `restore --address ""` kept the old address, each with status 0. `backup --output` into `approved/` also exited with 0, and made the node's settings invalid.

**Cause.** The commands could not tell an empty value from an omitted flag. Nothing checked the backup's directory.

**Fix.** Every flag that takes one file, directory or address refuses an empty value. `backup` refuses that directory.

`init keeper` and `init tally` still dropped an empty `--address` beside another one, as a later model found. The parser of comma-separated lists reads it as no element. They now split the values themselves, and refuse it.

That model also noticed that `network export` could write into `approved/`. It, `network propose` and `audit export` now share the check of `backup`. A command without `--config`, such as `restore`, does not know the directory.

**Cost.** A script that passed an empty value for the default must omit the flag.

**Tests.** `TestOnlyALocationMayNotBeEmpty`, `TestInitOfACollectorRefusesAnEmptyAddress`, `TestNetworkFileIsNotWrittenAmongTheApprovedFiles` and `TestBackupIsNotWrittenAmongTheApprovedFiles`.
