# A batch that was open across a change of `source_mode` counted as a daemon

Found by an independent model, testing relays.

**How it showed.** A relay without a daemon was included as zero. Another learned a second daemon from the batch, and lost every round.

**Cause.** The relay stored `batch` only in continuous mode, and never read a known ID's later hellos.

**Fix.** Every hello sets what the source has declared. The mode applies where that is read.

**Cost.** None.

**Test.** `TestBatchSourceCoversNoTimeAfterAChangeOfMode`.
