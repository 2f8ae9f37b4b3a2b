# A paused relay dropped an exited source's lines beyond one read

Found by an independent model, testing sources.

**How it showed.** Relays with over about 90 events in the pause were excluded and the others included, which showed their load.

**Cause.** The first failed write of an acknowledgment ended the session.

**Fix.** Only the end of the input does.

**Cost.** None. A source that exits with more than its socket holds still loses the rest, as with an overflow of its buffer.

**Test.** `TestLinesOfAnExitedSourceCountAtAnyVolume`.
