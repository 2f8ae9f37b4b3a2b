# A follower's stall that ends just before a heartbeat cost both rounds

**Found by** an independent model, testing recent fixes.

**How it showed.** A follower was stopped from 0.8 s before a boundary until 5 ms after it, and its daemon's heartbeat came at 50 ms. 6 of 6 relays were excluded from both rounds.

**Cause.** `MarkCaughtUp` declared the second [undated](one-heartbeat-dates-whole-stall.md) before its heartbeat was due. A pipe had the same fault after a stall that ended 80 ms before the boundary.

**Fix.** After a stall that ends in the first 100 ms of a second, `send` waits until their end, and reads its input again before the mark (`waitForDueHeartbeat`). No later heartbeat dates a stall.

**Cost.** Such a stall is up to 100 ms longer. One that would then be within 100 ms of `--max-lag` is not extended, because exceeding that costs a round anywhere in it, so it stays undated.

**Test.** `TestStallThatEndsBeforeAnEarlyHeartbeatIsDated`, `TestWaitForAHeartbeatCausesNoStallOrLag`.
