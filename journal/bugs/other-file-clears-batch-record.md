# Another file removed the record of an unsent batch

**Found by** an independent model, as a lead from the code.

**How it showed.** A `send FILE` failed, and the file was removed or overwritten. The next batch got its inode, and had the same modification time, as files from an archive can. Sending it removed the first one's record.

**Cause.** Only the inode and the modification time named [the record](undelivered-batch-is-missed.md).

**Fix.** The name's hash has the device and the change time too. The size would show the event count.

**First attempt.** The birth time spared a file that is renamed before its repetition, but missed one that is overwritten in place. A correct total comes first.

**Cost.** After a rename, a `chmod` or a `chown` of the file, or a reboot that renumbers its device, a repetition leaves the record. A batch relay then loses the round, unless the operator removes the record, which [the failing repetition names](resent-batch-exits-zero-in-lost-round.md).

**Tests.** `TestFileWithTheInodeAndTimeOfAnUnsentOneKeepsItsRecord`, `TestFileIDDependsOnTheDeviceAndTheChangeTime`, `TestOverwrittenFileWithItsOldTimeHasAnotherID`.
