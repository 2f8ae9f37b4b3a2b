# A clock step or a suspension passed for a stall of `send --continuous`

**Found by** an independent model, testing relays under clock faults and reboots.

**Symptom.** A forward step across a round's end cost two rounds, and a small backward one at an interval's end cost one. The advice was more CPU time.

**Cause.** The delay of an undated heartbeat was measured by its date at a cut, and by its uptime at an interval.

**Fix.** A stall shows in both clocks, so the frame is measured by the one that shows less. The step counts against `max_source_gap`.

**Failed attempts and wrong guesses.** The finder proposed further heartbeats for the second case, which every producer would have needed.

**Cost.** None.

**Tests.** `TestClockStepIsNoStallOfAPlainPipe`.
