# A delayed reading made relays believe the tally's stale time

**Found by** an independent model, testing the fix of [stale readings](stale-tally-time.md).

**How it showed.** A one-node tally's machine was paused for 4 s, from 0.3 s before a round's end. All 6 relays gave up the ended and the running round.

**Cause.** The answer that had waited for the pause put the offset between 0.3 s and 4 s. Its lower end was within the tolerance of the earlier readings, so it was not ignored. A second comparison lacked that tolerance, and replaced the earlier limit with 4 s. The next reading, still stale, was within that limit.

**Fix.** Both comparisons use `computeStaleThreshold`. A reading whose lower end is within it raises the limit only to that lower end.

**Cost.** A real lead that follows such a reading is believed a poll interval later.

**Test.** `TestStaleTimeOfTheTallyCostsNoRound`, "after an answer that the pause has delayed".
