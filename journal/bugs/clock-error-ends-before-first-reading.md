# Open: a clock error that ends before a boot's first reading moves events

**Found by** an independent model, with a fast clock and a pause at a boot. It is what remains of [a wider bug](boot-without-reading-moves-events.md).

**Symptom.** In a unit test, a machine boots 9 s before a round's end and is cut off. Its clock is 3 s ahead, and it is paused with both clocks for 3 s. Or its clock is 3 s behind, and is set before the tally answers. The relay is included with 56 or 62 of 59 events. Real processes showed 199 of 250 and 308 of 268. A shorter pause hides a part of the error. `max_source_gap` bounds the move.

**Cause.** Every party has the inputs of a machine whose clock is right: in the first case it was off for 3 s longer, and in the second it was suspended for 3 s.

**Built, and not adopted.** [A patch](../experiments/no-cut-before-first-reading.patch) rejects each cut before a boot's first reading, unless the earlier boots show that it is not early. It ended all 34 wrong totals of the wider bug's matrix, but excluded all 42 relays with a right clock that had rebooted and been included. It also fails `TestRebootWithinTheAllowanceKeepsTheRound`.

**No proof.** That exclusion hits each relay whose daemon passes a boundary between a boot and the tally's first answer, but not every healthy relay.

**Test.** `TestClockErrorThatEndsBeforeABootsFirstReading`, expected to fail.
