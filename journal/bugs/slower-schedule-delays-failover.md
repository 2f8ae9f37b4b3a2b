# Open rounds ran with the timeouts of a slower successor schedule

**Found by** an independent model, testing the core under faults.

**Symptom.** A trial network changed to the daily schedule. Polls went from 0.2 s to 60 s apart, and the loss of one tally node cost the last short round.

**Cause.** The timing followed the newest described measurement, not the rounds that were still open.

**Fix.** Every open round that has not expired bounds the timing.

**Cost.** None.

**Test.** `TestOpenRoundKeepsItsTimingAfterASlowerScheduleIsDescribed`.
