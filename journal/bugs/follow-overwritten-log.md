# A followed log that was overwritten with equal events showed no loss

**Fixed** by [event streams](../event-streams.md). The follower infers nothing from file events, and heartbeat 0 ignores earlier bytes. Test: "text between two runs" and "editor that saves a copy" in `TestHealthyLogCountsExactly`. The rest of this entry describes event protocol 1 and its tests.

Found by an independent model, testing the rebuilt follower. v0.2.0 has it too.

**How it showed.** A job ran as `job > log` every 3 s, with equal events. 40 of 100 were published.

**Cause.** Only a change of the 256 bytes before the offset showed a truncation.

**Fix.** The follower maps the file's first page privately and fills that copy with a marker. Linux discards private pages when it truncates their file, so a missing marker proves a truncation, whatever was written since.
On overlayfs, a descriptor of a lower layer's file keeps mapping that file after its copy to the upper layer. So an overwriting went unnoticed, and an empty log in a container's image looked truncated at each poll.
The file's birth time shows the copy, and the follower then maps a new descriptor (`TestOnlyOverwritingIsALossInAnOverlay`).

**Not chosen.** A write event without growth misses a job that writes more than the last one, and races with writes in progress. It is now [a further check](follow-misses-in-place-overwrite.md), without that race.

**Cost.** One page per open file. The first opening for writing of a non-empty log in a container's image costs the round, as another independent model showed: an append and an overwriting with the same first bytes both only change the birth time (`TestAppendingToALogOfALowerLayerIsNoLoss`, expected to fail). Sparing it would miss that overwriting. Elsewhere than on Linux, and for a file that was empty at the last poll, the earlier checks are all there is.

**Test.** `TestOverwritingWithTheSameLinesIsALoss`.
