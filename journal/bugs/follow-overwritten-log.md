# A followed log that was overwritten with equal events showed no loss

Found by an independent model, testing the rebuilt follower. v0.2.0 has it too.

**How it showed.** A job ran as `job > log` every 3 s, with equal events. 40 of 100 were published.

**Cause.** Only a change of the 256 bytes before the offset showed a truncation.

**Fix.** The follower maps the file's first page privately and fills that copy with a marker. Linux discards private pages when it truncates their file, so a missing marker proves a truncation, whatever was written since.

**Not chosen.** A write event without growth misses a job that writes more than the last one, and races with writes in progress.

**Cost.** One page per open file. Elsewhere than on Linux, and for a file that was empty at the last poll, the earlier checks are all there is.

**Test.** `TestOverwritingWithTheSameLinesIsALoss`.
