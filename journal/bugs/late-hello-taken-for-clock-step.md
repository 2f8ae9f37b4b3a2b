# The order in which two sources reconnected was taken for a clock step

Found by an independent model, testing relays.

**How it showed.** After a clean restart of 66 s, 6 of 12 relays gave up with a wrong clock as the reason.

**Cause.** An ID that began over 60 s before another's end was always a backward step, also for a batch or a second daemon.

**Fix.** That inference is left to untimed sources, which have no other way to show a step. In continuous mode it needs more overlapping IDs than daemons.

**Cost.** None.

**Test.** `TestLateHelloIsNoClockStep`.
