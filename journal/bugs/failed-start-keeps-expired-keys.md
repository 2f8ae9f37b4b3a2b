# A keeper whose start failed kept its expired keys

Found by an independent model, testing keepers.

**How it showed.** With its port in use or no state directory, a keeper left expired keys intact through 15 starts.

**Cause.** Only a running state machine erased them.

**Fix.** Every failed start of a keeper erases the expired keys, also in the directory from which they were to be moved. It asks the other collectors for the time first, and uses its own clock alone only if none answers for 1/144 of a round.

**Tried or rejected.** The first fix used the wall clock alone. An independent model showed that a clock ahead at boot, with a port in use, then erased live keys, and that the next start waited for them. Another showed that the wait hid the error, which is now logged first.

**Cost.** A failing start with expired keys and no answer takes up to 10 minutes with daily rounds. A `config.toml` that cannot be read names no directory, so nothing is erased.

**Test.** `TestFailedStartErasesOnlyExpiredKeys`, `TestFailedStartErasesNoKeyThatTheOtherCollectorsFindValid`, `TestKeeperDoesNotWaitForKeysThatAFailedStartHasErased`.
