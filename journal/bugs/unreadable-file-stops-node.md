# A file that read with EIO let any visitor stop a collector

**Found by** an independent model, testing the tally.

**Symptom.** Each request for one old result ended the process, after every restart.

**Cause.** Only a wrong checksum counted as corruption. Exiting helps after a failed write, but not with a bad sector.

**Fix.** `Store.Read` reports EIO and EBADMSG as corruption, so the file counts as missing and is fetched again.

**Cost.** A transient read error now acts as an old disk. A log that cannot be read still stops the node.

**Test.** `TestUnreadableFileIsCorruptAndCanBeReplaced`.
