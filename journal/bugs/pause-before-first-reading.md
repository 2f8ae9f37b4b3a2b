# A pause before a boot's first reading passed for a slow clock

**Found by** an independent model, testing [the correction of a boot's first heartbeats](reboot-forgets-clock-error.md), of which it was a regression.

**Symptom.** A machine reboots just before a boundary, and is paused with both of its clocks for 8 s before its relay's first reading. Both rounds included the relay, with 223 of 293 and 300 of 220 events.

**Cause.** The relay has the same inputs as after a later boot with a clock that is 8 s behind, and corrected dates that were right.

**Fix.** A heartbeat is no cut if only that correction puts it past the boundary, and it precedes the reading by over a second. Otherwise the two cases differ by at most a second of events.

**Cost.** A relay loses both rounds if it boots with a slow clock, and its daemon runs past a boundary for over a second before the tally's first answer.

**Test.** `TestSlowClockLongBeforeABootsFirstReadingGivesNoCut` fails without the fix.
