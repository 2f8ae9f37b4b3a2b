# The follower misses a short run if the log's directory is removed at each stop

**Open.** **Found by** an independent model, testing the clients.

**Symptom.** systemd's `RuntimeDirectory=` removes the log's directory at each stop. After two clean restarts 2 s apart, the relay was excluded because a run was missing. No total is wrong.

**Cause.** The follower watches only the log's directory, and finds a new one at its next poll, up to 3 s later.

**Not built.** It could watch the nearest existing ancestor. In `/run`, every other program's files would then wake it. `RuntimeDirectoryPreserve=yes` avoids the exclusion.

**Test.** `TestLogWhoseDirectoryExistsOnlyBetweenTwoPollsIsCopied`, expected to fail.
