# A clock error that was slewed away in an outage of the tally left no trace

Found by an independent model, testing clocks.

**How it showed.** An error of 8 s moved about 60 events to the neighbouring round, with `max_source_gap` at 2 s.

**Cause.** A slew changes the monotonic clock too, so the relay saw no step.

**Fix.** The relay compares its uptime with `CLOCK_MONOTONIC_RAW`, and records a slew like a step.

**Not chosen.** Recording every difference would charge NTP's ordinary frequency correction, up to 43 s a day, and exclude relays with a small `max_source_gap`. So 500 ppm are taken for drift, and a slew at that rate can hide 0.05% of the time without the tally.

**Cost.** One system call per reading of the clock. Systems other than Linux see no slews.

**Test.** `TestSlewIsACorrection`, `TestFrequencyCorrectionIsNoClockError`, and the simulation's slewed reverts.
