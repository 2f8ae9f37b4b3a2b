# A compressed file committed as a batch without events

**Found by** an independent model, reading the code.

**Symptom.** `send events.jsonl.gz` printed that a line was rejected, and exited with 0. A relay without sources then has a batch, and reports zeros.

**Cause.** A rejected line does not fail a batch, and each of the file's lines was one.

**Fix.** A file that starts as those of gzip, bzip2, xz, zstd or zip fails before the commit, and the error names `-- zcat FILE`.

**What remains.** Another input whose every line is rejected still commits, with that message, as the manual says of status 0. The sender learns of a rejection only after its commit.

**Test.** `TestCompressedFileIsNoBatchOfRejectedLines`.
