# An incomplete line in a followed log was no loss, or cost the wrong round

Found by independent models, testing the fixes of `send --follow`.

**How it showed.** In each case the relay was included without an event.

- A short job died within a line, and the next appended within 200 ms. The two events became one rejected line.
- `tail` opened the log after the first job, and the next came 3 s later.
- A line that was cut 70 ms before a round's end cost the next round instead of its own.

**Cause.** The follower called a line incomplete only if file events said that its writer had gone, and a reader's opening looks like a writer's. It declared the loss a poll later, when the line's tick was closed.

**Fix.** Content alone decides. A line is torn if it is the start of an object, or has a whole event appended to other text, or stays incomplete for `--max-lag`.
While a line is incomplete, the client holds its first tick open (`HoldTicks`), so the loss covers every round from its first byte on. An event that follows a fragment from before the follower's start now counts; it was skipped with the fragment.

**Not chosen.** Taking every invalid line for a loss would let one malformed event cost a round. Not calling `MarkCaughtUp` during an incomplete line needs no new call, but files the following lines under the held tick.

**Cost.** Each line is validated twice, by `send` and by the relay. A line that is cut within `--max-lag` of a round's end costs the next round too. A poll that sees a write in progress closes its tick 100 ms later.

**Tests.** `TestEveryCutOfAnEventIsTorn`, `TestMalformedLineIsNotTorn`, `TestIncompleteLineOfAShortWriterIsALoss`, `TestIncompleteLineThatAnotherWriterContinuesIsALoss`, `TestEventAfterAnIncompleteLineFromBeforeTheStartCounts`, `TestHeldTicksAreClosedOnlyOnceTheyAreReleased`.
