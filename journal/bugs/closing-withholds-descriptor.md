# A slow closing withheld the next descriptor until its round had started

**Found by** the promise check's random faults on slow links.

**Symptom.** A healthy relay was excluded, because its descriptor arrived after the start. In the simulation a closing of 40 s cost a later round altogether.

**Cause.** A node began no download while reports waited or a closing was in transfer, however long that took. In one trace it refused a table of 9 KB for 30 s. The description itself already stopped yielding half an enroll window before the start.

**Fix.** The downloads stop yielding to a closing at the same time, until the start, if the descriptors and tables of the node's relays have at most 512 KB.

**Failed attempt.** At first they also stopped yielding to waiting reports. The [sweep](../link-sweep.md)'s slowest row then published in 6 of 21 runs, against 16 of 26 without any priority of downloads.

**Wrong guess.** I first exempted a queue that `ComputeExtraTimeout` calls short. That grows with the time for which a queue has been paused.

**What remains.** Larger downloads still [yield](slow-links-delay-results.md), and all yield to reports, because they can cost the earlier round, whose reports are confirmed.

**Test.** `TestSlowClosingWithholdsNoDescriptorUntilItsStart` fails without the fix.
