# A re-keyed or restored tally unblocks every blocked relay

**Found by** an independent model, testing the operator's tools.

**Symptom.** After the runbook's re-keying, or a restore from a backup that preceded the block, a blocked liar was in 3 of 3 results, and every `status` was clean.

**Cause.** The list existed only in the tally's `config.toml`.

**Fix.** A node also blocks the relays that the latest result lists as `blocked`, unless some node has seen an edit of `blocked_relays` since that round began. It stores the last list that it saw with the time of the change, in a file that backups omit, and tells its siblings that time. It takes no report before it knows the latest result. While it blocks a relay that its file lacks, it reports `settings_invalid` with the keys, since the next edit would drop them.

**Not chosen.**

- Inheriting only while the key is absent from the file. A backup can hold an older list, and deleting the line is the documented way to unblock.
- A flag instead of the edit's time. A disk image from after an earlier edit would never inherit again.
- Ending an inherited block only once that relay has been listed and removed. It is safer against an edit that adds another relay, but `blocked_relays = []` would then do nothing.

**Failed attempt.** The node first waited for the keepers of the generation that runs now. An independent model, testing this fix, restarted the tally just after a successor's start, with that successor's keepers down, and the previous generation's last round was lost. It now waits for the keepers of an open round's own generation: `TestLastRoundOfAGenerationNeedsNoKeeperOfItsSuccessor`.

**Wrong guess.** It seemed harmless that `conflict` took precedence over `blocked` in a result. The same tester ended an inherited block with one crash of the relay. A blocked relay that is not included is now always listed as `blocked`: `TestBlockedRelayWithAConflictIsListedAsBlocked`.

**Cost.** Each node decodes each result once more. A relay stays blocked until the next edit, with a problem that says so, if it was unblocked after the latest result and the tally is then restored, or if a node that still listed it is replaced. Remembering the removed keys would end that, but an old disk would then readmit a relay that was blocked a second time.

**Tests.** `TestNewTallyInheritsTheBlocksOfTheLatestResult`, `TestEditOfBlockedRelaysReplacesInheritedBlocks`.

[Signed lists](restore-loses-unpublished-block.md) have since replaced the reading of results, and the first test.
