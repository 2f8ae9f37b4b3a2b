# The deadline passed while a relay's seal waited for a hung keeper

**Found by** an independent model, testing [the seal's layer](memory-image-unmasks-report.md), of which it was a regression.

**Symptom.** A relay sent its seal 3 s before the deadline, while a keeper was paused. It was excluded, although the round waited for that keeper anyway.

**Cause.** A keeper that failed silently moved the deadline only after a sync timeout, and a slow one never.

**Fix.** After the round's end, a part that a keeper has left unanswered for a second keeps the deadline a quarter of a grace period ahead, as a queue of uploads does.

**Cost.** A slow keeper delays the result. A seal from the last second before the deadline can still be excluded.

**Test.** `TestSealThatWaitsForASilentKeeperMovesTheDeadline`. `TestSealAdvancesTheQueueThatMovesTheDeadline` shows that a queue of seals moves it too, and that each relay's seal counts once.
