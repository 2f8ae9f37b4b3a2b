# A start that hung before a move kept the expired keys of the previous directory

Found by an independent model, reading the repair of [the stalled disk](stalled-disk-keeps-expired-keys.md).

**How it showed.** A keeper got another `round_key_directory`, and its start hung on the state directory, or failed before it had opened that. The expired keys in the previous directory stayed.

**Cause.** The start's watcher knew only the setting, and a failed start knew the previous directory only once the state directory was open.

**Fix.** Both read the record of the directory without a lock or a sync, and check the setting, the recorded directory and the destination of an interrupted move.

**Cost.** None.

**Test.** `TestStartThatHangsErasesExpiredKeysInThePreviousDirectory`, `TestStartThatFailsEarlyErasesExpiredKeysInThePreviousDirectory`.
