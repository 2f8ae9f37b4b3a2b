# Open: a suspension ends the correction of a slow clock

**Found by** an independent model, in a random load of suspensions and outages.

**Symptom.** A clock is 2.5 s behind, which the readings have confirmed. The machine is suspended, and is cut off until after the round's end. Both rounds include the relay, with 248 of 228 and 280 of 300 events. The clock's error, within `max_source_gap`, bounds the move.

**Cause.** What the wall clock has gained on the uptime may be a suspension, or a step that has set it. `computeOffset` corrects only what holds in both cases, which is nothing.

**Next step** (not built). Reject a cut that the two cases put over a second apart. That excludes a relay whose slow clock is set in an outage at a boundary.

**Test.** `TestSlowClockAndASuspensionWithinAnOutage`, expected to fail.
