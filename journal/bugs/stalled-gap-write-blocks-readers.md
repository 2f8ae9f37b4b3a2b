# The write of a gap's reason blocked polls and readers

**Found by** an independent model, by reading.

**Symptom.** In a test, a read of the ledger waited for that write. A node whose disk stalls loses rounds, and so writes a gap, and then served no published result either.

**Cause.** The file was written with the ledger's mutex.

**Fix.** A task writes a copy. A membership is still written with the mutex: that is rare, and it must be durable before a share goes to its addresses.

**Cost.** A crash can lose the latest change of a gap's reason.

**Test.** `TestStalledWriteOfAGapBlocksNoReader`.
