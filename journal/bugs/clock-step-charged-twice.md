# Open: a clock step within `max_source_gap` can be charged twice

Found by an independent model, reading the journal.

**How it showed.** A step of 1.5 s in the relay's downtime excludes it at a limit of 2 s. A forward step also leaves a gap of its size, and a corrupt `clock` record counts as the largest correction.

**Cause.** The relay measures the step, and the source reports it. A hello has only the total of its steps.

**Not chosen.** Subtracting what the relay has measured would let a step that it saw earlier explain an unseen step and its return, and so risk a wrong total to spare an exclusion.

**Next step.** A hello that lists each step with its raw time could be matched exactly.

**Test.** `TestClockStepInADowntimeWithinTheAllowance`, expected to fail.
