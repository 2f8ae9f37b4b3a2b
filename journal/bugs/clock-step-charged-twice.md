# A clock step within `max_source_gap` can be charged twice

Found by an independent model, reading the journal.

**How it showed.** A step of 1.5 s in the relay's downtime excluded it at a limit of 2 s.

**Cause.** The relay measured the step, and the source reported it. A hello has only the total of its steps.

**Fix.** The relay adds up, per source, the steps that it has measured since it has known that source. Each is in the source's total. If the two agree within 0.1 s, there was no other step, and the report adds nothing. Across a downtime, the monotonic clock tells a step from a slew, which the source does not see.

**Not chosen.** Subtracting what the relay has measured would let a step that it saw explain an unseen step and its return.

**Still open.** A forward step also leaves a gap of its size. After a backward one, the source's last tick is ahead of the clock, which is charged as its lead. A corrupt `clock` record counts as the largest correction.

**Tried, on paper.** Taking the skipped time out of the gaps undercharges when the clock steps back again: the round then passes through that time, and a real gap in it would be forgiven. An unseen return cannot be ruled out in an outage.

**Cost.** One field per source in the checkpoint.

**Test.** `TestReportedStepsAreChargedUnlessTheRelayHasMeasuredAll`; expected to fail: `TestForwardClockStepWithinTheAllowance`.
