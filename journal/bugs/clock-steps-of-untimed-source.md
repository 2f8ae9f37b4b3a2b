# A source that reports no steps vouched for the clock in the relay's outage

Found by an independent model, reproducing the known limits.

**How it showed.** With the client of v0.1.0, a step and its return in a restart moved 5,000,000 to the next round. A clock 3 h behind lost as much when the relay had also lost its disk. The simulation and the promise check had been kept from generating these cases.

**Cause.** The lines of such a source equal those of a stall and a burst, and the relay believed them.

**Fix.** A source without `start_ms` is *untimed*. If it ran in a downtime or pause that reaches a round's boundary, the round is charged with the longer of the outage's parts inside and outside it, less the gap in the same time. A run without a checkpoint takes its outage to begin 60 s before the source.

**Not chosen.** Charging every backlog would also cost a restart in mid-round, which can move no event to another round.

**Failed attempts.** The first version gave 2 wrong totals in 2,500 schedules of clock faults: an outage that ended in the last tick before a boundary, and a source whose first tick was still ahead. It also kept the times of a clock that had been ahead, which cost every later round.

**Cost.** A relay with an untimed source loses both rounds around an outage that extends over `max_source_gap` to either side of their boundary. As shipped that is 864 s, and the source's `Retention` of 900 s already ended a longer one. The checks of liveness exempt exactly such outages.

**Test.** `TestUntimedSourceCannotVouchForAnOutageAcrossABoundary`, `TestUntimedSourceThatWasBehindCostsTheRoundAfterADiskLoss`, and `TestSchedules`, which now omits no clock fault.

**A scenario that the rule outdated.** `set_changes_after_forecast` paused a relay with an untimed source until 6 s after a boundary, at a limit of 4 s, and expected its inclusion. The relay reads the same lines and clocks as when the clock steps back at the boundary and returns, which moves those 6 s to the previous round. The scenario now pauses a relay with a timed source, and its `_untimed` form keeps the old workload.

A timer with `TFD_TIMER_CANCEL_ON_SET` would show a paused process that the kernel's clock was set. It was not adopted: it covers neither a restart nor a slew, and no test may set a machine's clock, so each test of a wrong clock would pass for a right one.
