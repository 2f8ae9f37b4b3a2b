# Open: a copy that has missed a round forgets that at a restart

**Found by** the model that fixed [restored copies](restored-copy-is-never-disputed.md), by reading.

**Symptom.** In a unit test: a copy is cut off from before a round's description, restarts after its end, and reaches the tally before the deadline. It sends no conflict notice, so the original is included without its events.

**Cause.** Its first run has received and dropped the round's frames. Only that run's memory had its start and its oldest heartbeat.

**Next step** (not built). Keep the span of the frames that no held round has had in the checkpoint, and on the disk for a crash.

**Test.** `TestCopyThatRestartsAfterAMissedRound`, expected to fail.
