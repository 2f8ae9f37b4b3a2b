# A follower's stall that ends just before a heartbeat costs both rounds

**Found by** an independent model, testing recent fixes.

**How it showed.** A follower was stopped from 0.8 s before a boundary until 5 ms after it, and its daemon's heartbeat came at 50 ms. 6 of 6 relays were excluded from both rounds.

**Cause.** `MarkCaughtUp` declares the second [undated](one-heartbeat-dates-whole-stall.md) before its heartbeat is due.

**Why it is open.** No fix was tried. One remains: postpone the declaration until that heartbeat, or the middle of the second.

**Cost.** None, since nothing has changed.

**Test.** `TestStallThatEndsBeforeAnEarlyHeartbeatIsDated`, expected to fail.
