# A change of the key directory could leave keys behind

Found by an independent model, testing the operator's tools.

**How it showed.** A keeper got another `round_key_directory` in the restart that upgraded it, or its move met a full volume and the operator restored the setting. It aborted its started rounds, and their whole keys stayed in the other directory for ever.

**Cause.** v0.2.0 records no directory, and [the move](late-key-volume.md) erased each original right after its copy, before any record named the destination.

**Fix.** A move records its destination first, copies everything before it erases anything, and removes its copies after an error. The next start fetches whatever an interrupted move has left there. Without a record, the keeper takes the keys from the default directory. If they are in neither, and the previous release's part logs [show a round that needs them](upgrade-after-node-add.md), it waits and says what to do.

**Limit.** Nothing names the volume that v0.2.0 has used, so the operator must restore that setting for one start.

**Cost.** An upgraded node that has part logs and has really lost all its keys waits until their expiry, or until `state/parts` is deleted.

**Test.** `TestFailedMoveChangesNeitherDirectory`, `TestKeysReturnFromTheDestinationOfAnInterruptedMove`, `TestKeysMoveFromTheDefaultDirectoryWithoutARecord`, `TestUpgradedKeeperWaitsForTheKeysOfItsPartLogs`.
