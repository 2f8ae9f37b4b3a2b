# Slow links made a replicated tally collapse

Found by an independent model, testing slow links.

**How it showed.** Reports that need 8 s of one link filled all three for minutes, and the round was aborted.

**Cause.** A probe travels behind the report, so relays took a busy link for a dead node and sent the report to the next. Every read of a shard also sent its whole sum to both peers.

**Fix.** A probe's timeout follows the upload's progress, and [grants](../upload-grants.md) keep the link from being overloaded. A sum that has not changed travels as its digest.

**Failed attempts.** With the first change alone, the closing still took 41 s and 190 MB. TCP's acknowledgments as a sign of life were rejected, because a proxy sends them early.

**Cost.** A relay with a large report leaves a silent node later, at most after a third of a grace period. Protocol: two digests in the registers' messages.

**Test.** `TestProbeBehindAnUploadWaitsForIt`, `TestUnchangedHeadIsNotSentAgain`.
