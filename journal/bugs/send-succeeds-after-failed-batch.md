# `send` exited 0 for the rest of a round that a failed batch had cost

**Found by** an independent model, testing the clients.

**How it showed.** A signal stopped a pipe's `send`. The next `send FILE` exited 0, and the batch relay was excluded as `no_report`.

**Cause.** Only the seal and `status` read the records, and their names did not say whether a repetition could remove them.

**Fix.** [The record's state](batch-pipe-fails-unrecorded.md) says so. While one exists that no repetition removes, `welcome`, `ack` and `bye` say that the round does not count, and name the file. The relay lists the directory at each batch's hello.
It does not give the round up, so an operator can still remove the record of a batch of which nothing was sent.

**Cost.** After a mistyped flag in a script, each `send` of that round fails until the record is removed. An unsent file does not have that effect, because its repetition must get through, so a later `send` exits 0 in a round that still depends on it.

**Test.** `TestNothingIsConfirmedInTheRoundOfAnAbandonedBatch`.
