# Another file removed the record of an unsent batch (open if it is overwritten in place)

**Found by** an independent model, as a lead from the code.

**How it showed.** A `send FILE` failed, and the file was removed. The next batch got its inode, and had the same modification time, as files from an archive can. Sending it removed the first one's record.

**Cause.** Only the inode and the modification time named [the record](undelivered-batch-is-missed.md).

**Fix.** The name's hash has the device and the birth time too.

**Not chosen.** The size would show the event count. The change time differs after the `chmod` or the rename that precedes a repetition.

**Cost.** If a reboot renumbers the device, a repetition leaves the record, and the round is lost.

**What stays.** A file that is overwritten in place, and gets its old modification time back to the nanosecond, still passes for unchanged. So does a new one with its inode on a file system without birth times.

**Tests.** `TestFileWithTheInodeAndTimeOfAnUnsentOneKeepsItsRecord`, `TestFileIDDependsOnTheDeviceAndTheBirthTime`. `TestOverwrittenFileWithItsOldTimeHasAnotherID` is expected to fail.
