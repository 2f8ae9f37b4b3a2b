# A keeper that started before its key volume aborted rounds and kept keys

Found by two independent models, testing the operator's tools.

**How it showed.** With the volume mounted 2 s late, or a new `round_key_directory`, the started rounds were aborted as `key_lost`, and usable keys stayed for ever under the mount point or in the old directory.

**Cause.** Any directory passed for the right one, and erasure went by path.

**Fix.** `state/round-key-directory` records the path, the first round with a key, and the latest expiry. A keeper that finds no such key waits until that expiry, and says so. If the setting has changed, it moves the files. Erasure goes through the open directory. If a mount covers that, the keeper moves its files into the new one and exits. Without a record, as after a restore or an upgrade, any directory is adopted.

**Tried or rejected.** A marker file in the key directory cannot tell a stale copy under the mount point from the volume, and gives the wait no end.

**Cost.** One more state write per key. After the loss of a key volume alone, the keeper takes no part until its keys expire or its operator deletes the record. A deleted `round-keys/` in the node's directory causes no wait.

**Test.** `internal/keystore/location_test.go`, `TestKeeperWaitsForItsKeyVolume`.
