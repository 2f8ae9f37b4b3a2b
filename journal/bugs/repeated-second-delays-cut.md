# A step back by one second delayed the cut of `send --continuous`

**Found by** the promise check, with random faults.

**Symptom.** A relay's clock was 1 s ahead, and was corrected 0.1 s before a round's end. An event from 0.3 s after that end counted in the ended round.

**Cause.** `send` had written the heartbeat of the boundary's second 1 s early, and the relay had rightly corrected its date. At the true boundary the clock showed that second again, so no heartbeat was due.
The next one came 1 s late, and passed for punctual, because the two dates were 1 s apart.

**Fix.** A heartbeat is also due when the previous one's second has ended by the monotonic clock.

**Not changed.** A daemon's own producer has no such rule. The same step moves its events by under 1 s, which is the stated bound for errors of the clock.

**Cost.** One more heartbeat after a step back.

**Test.** `TestSecondThatTheClockRepeatsHasTwoHeartbeats`.
