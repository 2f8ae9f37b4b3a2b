# Open: a plain repeat counts twice if no ID was saved

**Found by** an independent model, testing [the fix for repeats](repeated-send-counts-twice.md).

**Symptom.** While the collectors withhold a batch's outcome, `send` gets a signal, and exits with 3. The same command, without the `--batch-id` that it has advised, counts the batch again.
That happens for `-- COMMAND`, and for a file after a reboot if the socket is on a tmpfs.

**Cause.** A job's output has no identity that shows no count, so its repeat looks like its next run. A file's ID is in the run directory, which that reboot empties.

**Tried.** `send` now waits for the outcome, so only a signal leaves a batch undecided. A file's ID is saved, which is safe with the default socket.

**Not built.** Refusing a job while an earlier run of its command line is undecided would stop every later batch until an operator acts. A hash of the output would confirm a guess of the count.
An extended attribute of the file needs write access to it, and an fsync of its raw events.

**What to do.** Pass `--batch-id-file`, on a disk.

**Test.** `TestPlainRepeatAfterASignalWithoutASavedID`, expected to fail.
