# A waiting `send FILE` sent the next batch instead of its own

**Found by** an independent model, testing the clients.

**How it showed.** A job renamed each batch to one path. Across a clean restart of the relay, two commands sent the second batch and exited 0: 60 of 37 events.

**Cause.** `send` opened the path only after its wait for the relay.

**Fix.** It opens the file at its start. After each read it compares the inode, size and modification time with those of the start, so it sends no byte of a file that was overwritten or truncated. The Python example compares them at the end.

**Cost.** An append or `touch` looks like an overwrite, so `send` fails for a file that is still being written, and in batch mode that costs the round. A log needs `--follow`.

**Test.** `TestWaitingSendReadsOnlyTheFileOfItsStart`.
