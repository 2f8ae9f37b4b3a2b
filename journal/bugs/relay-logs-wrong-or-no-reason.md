# A relay blamed its clock for a stall, retracted no warning, and logged no reason after a crash

**Found by** the promise check, and an independent model that reproduced its notes.

**Symptom.** A daemon's stall across the end was logged with the advice to run NTP. A warning stood although the round counted. A crash near the end left no line. A gap within a round trip of the limit blamed the tally.

**Cause.** The last frame's lateness was all taken for a clock error, a warning was logged once, and a new run dropped an ended round silently.

**Fix.** The last frame's length separates the stall from the clock. The end of a problem is logged, and so is a scheduled round that has ended in a crash. Answers are blamed only for a slack above 0.1 s.

Within milliseconds of the limit, `status` also predicted the wrong outcome in both directions, because the last cut lies in the future. Within 0.1 s and a round trip of the limit it now says that the round may not count.

A source whose clock had not passed a round's start was also taken for a second daemon, since no cursor had entered its run. That case now names the clock.

**Cost.** A relay in that range has a problem in `status`, even if the round then counts.

**Tests.** `TestStallAcrossTheEndIsBlamedOnTheDaemon`, `TestWarningOfARoundThatCountsIsRetracted`, `TestCrashAcrossTheEndIsLogged`, `TestStatusPredictsNothingAtTheGapLimit`, `TestClockThatIsBehindAtTheStartIsNotTakenForASecondDaemon`.
