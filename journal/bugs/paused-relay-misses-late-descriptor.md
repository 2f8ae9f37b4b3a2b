# Open: a relay that is paused from a round's description until after its start is excluded

**Found by** an independent model, testing pauses and outages of the collectors.

**How it shows.** After an outage, the tally describes a round shortly before its start. A relay in continuous mode that is paused for 7 s across both gives up the round, although its source has every tick. Once, a tally that was paused before its announcement cost all relays, and so the round.

**Cause.** `findLastUndescribedTick` lets the relay acknowledge ticks after its last known round at once, before a new status. `rewindSources` cannot get those back.

**Remedy.** The relay could withhold those acknowledgments after an interruption, until the next status. That has not been tried. It would rewind daemons by many ticks, which is safe only if every loss and stall of that time is declared again. It would not cover the paused tally.

**Cost.** None, since no fix is in place.

**Test.** `TestRelayIsPausedFromARoundsDescriptionUntilAfterItsStart`, expected to fail.
