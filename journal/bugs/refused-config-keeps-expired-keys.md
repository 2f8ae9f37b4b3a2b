# A keeper with one wrong line in `config.toml` never erased its expired keys

**Found by** an independent model, testing privacy.

**Symptom.** After 35 starts with a misspelled setting, all three expired key files were intact.

**Cause.** The command returned before the daemon had created its eraser.

**Fix.** The command reads the paths from each line by itself, so that a syntax error elsewhere hides none, and then acts as after any failed start. If the line of `round_key_directory` is the wrong one, the state directory's record still names the directory.

**Cost.** A refused configuration is reported after one poll of the collectors if the keeper has keys.

**Tests.** `TestKeeperThatCannotRunErasesOnlyItsExpiredKeys`, `TestKeeperProcessErasesItsExpiredKeyAfterAFatalError`, `TestExitReplacesTheProcessAndPassesOnTheError`.
