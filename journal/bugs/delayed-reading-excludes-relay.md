# One delayed answer made a relay distrust its correct clock

Found by the simulation, in 2 of 11,000 mixed schedules (seeds 511098 and 516680).

**How it showed.** The network delayed the tally's answers by up to 4 s, and the tally then stopped. A healthy relay gave up two rounds, because its "clock was ahead".

**Cause.** A reading of the collectors' time expired one round after the latest, also if that one was delayed. The relay then had a weaker bound than without any answer.

**Fix.** Only a prompt reading ends the use of older ones. Past the former limit they lose 1 ms per second, so the error by drift stays as it was, and they must agree with the later readings.

**Not chosen.** Without the deduction, a relay whose answers are all slow would add its oscillator's drift up to their latency. Without the agreement, it would keep a wrong reading until its boot is forgotten.

**Test.** `TestDelayedReadingLeavesAnOldOneThatAgreesWithIt`, `TestOnlyAPromptReadingSupersedesAnOldOne`.
