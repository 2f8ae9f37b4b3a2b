# A file that read with EIO let any visitor stop a collector

**Found by** an independent model, testing the tally.

**Symptom.** Each request for one old result ended the process, after every restart.

**Cause.** Only a wrong checksum counted as corruption. Exiting helps after a failed write, but not with a bad sector.

**Fix.** EIO, EBADMSG and EUCLEAN from a read are corruption: a file counts as missing and is fetched again, and a log ends before that record.

**Not chosen, or failed.** The first fix missed logs and EUCLEAN, as an independent model showed.

**Cost.** A transient read error now acts as an old disk.

**Test.** `TestUnreadableFileIsCorruptAndCanBeReplaced`, `TestUnreadableRecordEndsItsLog`.
