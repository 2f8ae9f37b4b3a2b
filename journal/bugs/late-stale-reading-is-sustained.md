# A stale reading that arrived late counted as sustained

**Found by** an independent model, as a lead from reading the code.

**Symptom.** In a unit test: the tally's time was 8 s behind for one second, and the second answer of that second arrived 12 s late. The first cut's bound fell by 8 s for good, which excludes the relay.

**Cause.** The age of two agreeing readings was the time between their arrivals.

**Fix.** It is the difference of their times, which no delay changes.

**Test.** `TestStaleReadingThatArrivesLateIsNotSustained`, which fails without the fix.
