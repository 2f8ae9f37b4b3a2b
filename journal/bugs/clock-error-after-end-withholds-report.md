# A clock that went wrong after a round's end withheld its report

**Found by** an independent model, testing relays under clock faults and reboots.

**Symptom.** Three relays had all their events and the tally's answers, and sent no report.

**Cause.** The seal waited for the wall clock, and a batch relay's present offset counted against an ended round.

**Fix.** A round has ended once the corrected date or the readings say so. The clock is judged when a batch commits.

**Cost.** None.

**Tests.** `TestClockThatTheReadingsRefuteCostsNoRound`.
