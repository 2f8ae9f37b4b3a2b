# A clock step within `max_source_gap` was charged twice

**Fixed** by [event protocol 2](../event-streams.md). Steps are not tracked. Test: `TestClockMattersOnlyAtTheBoundaries`. The rest of this entry describes event protocol 1.

Found by an independent model, reading the journal.

**How it showed.** A step of 1.5 s excluded a relay at a limit of 2 s.

**Cause.** Besides the step itself, the relay charged the source's report of it, the gap that a forward step leaves between two IDs, and after a backward step the lead of the ended ID's last tick.

**Fix.**

- The relay adds up, per source, the steps that it has measured since it has known that source. If the source's total agrees within 0.1 s, there was no other step, and the report adds nothing. Across a downtime, the monotonic clock tells a step from a slew, which the source does not see.
- An ID that a forward step has ended covers the skipped time, as a source of v0.1.0 always has with empty ticks. After a return of the clock, it covers only up to the present.
- A timed source's ticks from before a measured backward step are no lead.

**Wrong guess.** That covering the skipped time forgives a real gap when the clock returns and passes through it. It does, by at most the return, which is [charged](../clock-error.md) for that purpose.

**Failed attempts.** Without the limit to the present, a jump of an hour and its return hid a gap of 5 s in the next round. Subtracting all measured steps from a source's lead passed 1,500 schedules of clock faults, but would for ever hide the lead of a source whose clock did not step. Subtracting them from its reported total would let a seen step explain an unseen one.

**Still open.** A forward step while no daemon runs adds its size to that gap. A backward step under a source of v0.1.0 can be charged as its lead too. A corrupt `clock` record counts as the largest correction.

Taking each measured step out of the gaps was built, and passed the same schedules. It was dropped because the relay knows a step's position only to within its latest pause, so under a source that covers the step it can forgive a real gap beside it. The part of a step that is certain would be safe. That needs a stored list of steps, and is empty for a step in a reboot, the usual time without a daemon.

**Cost.** Two fields per source in the checkpoint. With the shipped schedule, the remainder needs a step of 7 to 14 minutes.

**Test.** `TestReportedStepsAreChargedUnlessTheRelayHasMeasuredAll`, `TestStepThatEndsASourceIsChargedOnce`; expected to fail: `TestForwardClockStepWithinTheAllowance`.
