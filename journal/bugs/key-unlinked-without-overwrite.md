# A keeper without file descriptors unlinked a key without overwriting it

Found by an independent model, testing the core.

**How it showed.** At an expiry the keeper had no free file descriptor. It exited, and the whole key stayed in the disk's free blocks, where no later start could overwrite it.

**Cause.** The erasure unlinked the file after any error, which was meant for a full copy-on-write file system.

**Fix.** After a shortage of descriptors or kernel memory, the file keeps its name, and the next start erases it. The same code erases escrow keys and interrupted refreshes.

**Cost.** None: the node exits in both cases.

**Test.** `TestErasureWithoutFileDescriptorsKeepsTheNamesForTheNextAttempt`.
