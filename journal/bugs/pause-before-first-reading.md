# Open: a pause before a boot's first reading passes for a slow clock

**Found by** an independent model, testing [the correction of a boot's first heartbeats](reboot-forgets-clock-error.md). It is a regression of that fix.

**Symptom.** A machine reboots just before a boundary, and is paused with both of its clocks for 8 s before its relay's first reading. Both rounds include the relay, with 223 of 293 and 300 of 220 events. `max_source_gap` bounds the move.

**Cause.** The relay has the same inputs as after a later boot with a clock that is 8 s behind, and corrects dates that were right.

**Why the fix stays.** Without it the slow clock moves events instead, and that takes no pause in the seconds before the first reading.

**Not built.** Rejecting a cut that depends on this correction would end both. It would exclude, from two rounds, a relay that boots at a boundary with a slow clock, which the README promises to include. That is a cost and no proof.

**Test.** `TestPauseOfBothClocksBeforeABootsFirstReading`, expected to fail.
