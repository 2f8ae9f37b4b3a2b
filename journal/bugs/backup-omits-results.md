# `backup` succeeded without the published results

Found by an independent model, testing the operator's tools.

**How it showed.** With `state/results` as a link, or without the state volume, the archive had no result.

**Cause.** The walk followed no link, and took a missing directory for a removed file.

**Fix.** It follows a link to a ledger directory unless that leads into the state or the round keys, verifies each checksum, and requires the result of each record. A collector that has had rounds must have records. After an omission it writes the rest, so that the identity key can still be saved, and fails. The archive gets its name only when complete.

**Cost.** A directory of v0.2.0 that this release has never run does not show that it has had rounds.

**Test.** `TestBackupHoldsEveryResultOrFails`.
