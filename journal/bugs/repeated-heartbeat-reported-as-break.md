# `status` gave up a round that counted, while a follower repeated its log

Found by the [promise check](../promise-check.md), in seed 90019.

**How it showed.** A clock was 7 s ahead until 2 s before a round. Five seconds into the round the follower restarted, and `status` said that the round would not count, because events were missing. The relay was included, and its total exact.

**Cause.** The follower repeated heartbeats from before the round's first cut, which the wrong clock had dated in the round. The cursor had not passed them, so they looked like heartbeats beyond a missing frame, until the next new one arrived.

When those heartbeats first arrived, they also left a break, which `status` showed from the round's start until its cut arrived.

**Fix.** A heartbeat whose uptime precedes the first cut is no break, and a clock that steps back over the start clears one. A break only informs; the chain alone decides about the report.

**Not diagnosed.** In both runs of that seed the relay also logged, just after the start, that it did not expect the round to count because its clock had been ahead.

**Tests.** `TestRepeatedHeartbeatFromBeforeTheFirstCutIsNoBreak`, `TestClockThatStepsBackBeforeTheStartLeavesNoBreak`.
