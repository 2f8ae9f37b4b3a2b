# A pause between two readings looked like a step of the wall clock

**Found by** an independent model, by reading.

**Symptom.** In a test, a node that reached no collector was paused for a minute between reading the wall clock and the uptime. Its agreed time then fell a minute behind, until the next evaluation. It was not seen on real processes.

**Cause.** The origin of the wall clock was the difference of two readings that need not be simultaneous.

**Fix.** The node reads the uptime before and after the wall clock, and starts again if they differ by more than 50 ms.

**Cost.** One more reading of the monotonic clock.

**Test.** `TestPauseBetweenTwoReadingsIsNoClockStep`.
