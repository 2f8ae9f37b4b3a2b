# Open: a boot without a timely reading moves events by the clock's error

**Found by** an independent model, testing [the wait for a boot's first reading](reboot-forgets-clock-error.md). This is the remainder of that bug.

**Symptom.** A clock is 7 s ahead from a boot on, the tally answers after 8.5 s, and the relay restarts cleanly 5 s after the boot, across a boundary. It was included with 221 of 291 events, in 3 of 3 runs. The same happens without a stop if the first reading takes over 10 s.

**Cause.** When the wait ends without a reading, the heartbeats cut the round by the uncorrected clock. The later reading shows the error, but it counts against `max_source_gap`.

**Attempts.** The wait itself is the only one. Keeping the frames waiting at a stop lost them, and excluded healthy relays. Not tried: excluding both rounds when the first reading contradicts a cut of its own boot.

**Test.** `TestBootWithoutATimelyReadingMovesNoEvent` is expected to fail.
