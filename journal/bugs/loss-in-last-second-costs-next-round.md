# A lost event in a round's last second cost the next round too

**Found by** an independent model, testing the sources.

**Symptom.** The next round excluded a relay that lacked none of its events.

**Cause.** The loss skipped a number in the heartbeat that would have been the cut.

**Fix.** After a gap in its run, a heartbeat within 0.5 s of the boundary is a cut. A later one is not, because the next round's own first frame may be missing.

**Cost.** A frame with a wrong checksum there still costs both rounds.

**Tests.** `TestBrokenChainCostsOnlyItsRound`.
