# A slow closing withheld the next descriptor until its round had started

**Found by** the promise check's random faults on slow links.

**Symptom.** A healthy relay was excluded, because its descriptor arrived after the start. In the simulation a closing of 40 s cost a later round altogether.

**Cause.** A node began no download while reports waited or a closing was in transfer, however long that took. In one trace it refused a table of 9 KB for 30 s. The description itself already stopped yielding half an enroll window before the start.

**Fix.** The downloads stop yielding at the same time, until the start, if the descriptors of the node's relays have at most 512 KB.

**Wrong guess.** I first exempted a queue that `ComputeExtraTimeout` calls short. That grows with the time for which a queue has been paused.

**What remains.** More descriptors than that still [yield](slow-links-delay-results.md), because they can cost the earlier round, whose reports are confirmed.

**Test.** `TestSlowClosingWithholdsNoDescriptorUntilItsStart` fails without the fix.
