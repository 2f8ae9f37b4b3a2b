# A report did not wait for its file

**Found by** an independent model, testing late evidence against a report.

**How it showed.** With an fsync of 0.3 s, relays that were killed after `report confirmed` had no report file. They could not have repeated the report to a tally that lost its disks.

**Cause.** The write starts within a `Step`, after that has read `alarm.Now`. `PollElapsed` took the later start for a backward clock step, and ended the wait. The tests' clocks do not advance within a `Step`.

**Fix.** `pollReportSaved` takes only a difference of over a second for a step.

**Cost.** A report follows its fsync, or a tenth of the grace period. The effect on the turnaround was not measured. A follower that returns in that wait withholds the report if its log has changed, even only after the round's end.

**Test.** `TestReportWaitsForItsFileIfTheClockAdvancesWithinAStep`.
