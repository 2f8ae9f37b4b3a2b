# A source that reports no steps vouched for the clock in the relay's outage

Found by an independent model, reproducing the known limits.

**How it showed.** With the client of v0.1.0, a step and its return in a restart moved 5,000,000 to the next round. A clock 3 h behind lost as much when the relay had also lost its disk. The simulation and the promise check had been kept from generating these cases.

**Cause.** The lines of such a source equal those of a stall and a burst, and the relay believed them.

**Fix.** A source without `start_ms` is *untimed*. If it ran in a downtime or pause that reaches a round's boundary, the round is charged with the longer of the outage's parts inside and outside it, less the gap in the same time. A run without a checkpoint takes its outage to begin 60 s before the source.

**Not chosen.** Charging every backlog would also cost a restart in mid-round, which can move no event to another round.

**Failed attempts.** The first version gave 2 wrong totals in 2,500 schedules of clock faults: an outage that ended in the last tick before a boundary, and a source whose first tick was still ahead. It also kept the times of a clock that had been ahead, which cost every later round.

**Cost.** A relay with an untimed source loses both rounds around an outage that extends over `max_source_gap` to either side of their boundary. As shipped that is 864 s, and the source's `Retention` of 900 s already ended a longer one. The checks of liveness exempt exactly such outages.

**Test.** `TestUntimedSourceCannotVouchForAnOutageAcrossABoundary`, `TestUntimedSourceThatWasBehindCostsTheRoundAfterADiskLoss`, and `TestSchedules`, which now omits no clock fault.
