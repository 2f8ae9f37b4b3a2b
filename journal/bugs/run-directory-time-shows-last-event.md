# The run directory's times showed when a batch relay last had an event

**Found by** an independent model, testing the clients.

**Symptom.** A job sent a file if it had events, and otherwise `/dev/null`. After the round, the modification time of `SOCKET.sources` was the second of its last event, or preceded the round if it had had none.

**Cause.** Only a regular file's batch creates and removes entries there, for its saved ID.

**Fix.** Every form of a batch creates and removes an entry, before its confirmation or at its failure.

**Not chosen.** A saved ID for the null device alone. A job that sends its events with `-- COMMAND` or `--batch-id-file` would then have shown its last empty batch.

**Cost.** Two system calls. A file's command that is killed or undecided still leaves its saved ID until its repeat, as an empty file's does.

**Test.** `TestEveryFormOfABatchChangesTheTimeOfTheRunDirectory`.
