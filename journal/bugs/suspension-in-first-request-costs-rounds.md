# Open: a suspension during a boot's first request costs two rounds

**Found by** an independent model, testing [the check of a cut](boot-without-reading-moves-events.md), of which it is a regression.

**Symptom.** A machine with a right clock reboots, and its daemon passes a boundary before the first reading. It is suspended for 3.5 s while that request is in flight. Both rounds exclude the relay. The window is one round trip. The same happened to 6 of 6 relays when all collectors were 3 s behind at that reading.

**Cause.** A request's duration is measured by the uptime, which misses the suspension. So the answer is 3.5 s older than it seems, the clock seems that far ahead, and the cut is refuted for good.

**Not chosen.** Counting back by the uptime alone includes a fast clock that is suspended after its cut, with a wrong total. Dropping each answer that spans a gain of the wall clock changes every reading, and is not built.

**Test.** `TestSuspensionDuringABootsFirstRequest` and `TestWrongCollectorsTimeAtABootsFirstReading`, expected to fail.
