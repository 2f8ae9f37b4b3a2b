# A suspension ended the correction of a slow clock

**Found by** an independent model, in a random load of suspensions and outages.

**Symptom.** A clock is 2.5 s behind, which the readings have confirmed. The machine is suspended, and is cut off until after the round's end. Both rounds included the relay, with 248 of 228 and 280 of 300 events.

**Cause.** What the wall clock has gained on the uptime may be a suspension, or a step that has set it. `computeOffset` corrects only what holds in both cases, which is nothing.

**Fix.** [The next readings check such a cut](boot-without-reading-moves-events.md). They count back by the uptime alone, because the clock may be set again before them.

Another model then set the clock between the boundary and the cut, whose date was so right (286 of 262 events). The heartbeat before it is not stored, so a cut at such a second jump is rejected at once. So is one after a reboot, which can set the clock, unless a reading has checked that heartbeat.

**Cost.** A relay loses both rounds if its clock was wrong at the last reading, has been set, and is suspended or rebooted across the boundary, or between the cut and the next reading.

**Test.** Five cases of `TestWrongClockAndASuspensionWithinAnOutage` fail without the fix. The other three require inclusion.
