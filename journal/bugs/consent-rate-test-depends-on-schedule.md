# The test of the consents' request rate depended on its schedule

**Found by** the simulation's tests, after other fixes had shifted the random sequence.

**Symptom.** `TestRoundsThatAwaitConsentsShareOneRequestRate` saw 50 requests in a second, below its lower bound of 54.

**Cause.** The test paused each relay for 3 s when it sent its second report. In the new schedule that delayed the reports themselves, so the polls began only 0.56 s before the last relay returned. They ran at the right rate.

**Failed attempts.** A pause of 5 s gave 15 requests. A second pause at the first poll left only one round waiting, which cannot show a shared rate.

**Fix.** A relay pauses once both of its reports are confirmed, until a fixed time. Both bounds are unchanged, and the test now also requires that both rounds are polled.
