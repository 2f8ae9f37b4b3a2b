# The simulation expected two relays that the rules for outages must exclude

Found by the simulation, in a range of seeds that had never run.

**How it showed.** Seed 13,027,279 excluded a relay for a restart of 39 ms, 3.7 s before a round, at a limit of 3 s. Seed 13,004,127 lost a round to a reboot that covered 1.2 s of it.

**Cause.** In the first, a daemon of v0.1.0 with a wrong socket delivered the restart's ticks only in the last second before the round. A source whose clock had [jumped past the boundary](clock-steps-of-untimed-source.md) in the restart, and that sends its last tick slowly, gives the same lines at the same times. The checker knew that of a stalled daemon only.

In the second, the relay's last request for the time was lost, so the [whole reboot](clock-error-hidden-by-reboot.md) of 6.9 s counted. The checker had only the part inside the round.

**Fix.** In the checker: an outage lasts until a daemon with a wrong socket connects, and a reboot counts in full if the relay has asked for the time and a fault can explain that it has had no answer. The manual now says when an outage ends.

**Failed attempt.** At first any missing answer was excused. An independent model planted a timeout of 1 µs, which then showed in 9 of 700 schedules instead of 53.

**Cost.** None in the product.

**Test.** `TestSchedules`, in which both seeds fail without the change and pass with it, with the same faults.
