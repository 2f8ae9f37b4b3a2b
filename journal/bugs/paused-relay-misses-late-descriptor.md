# A relay that was paused from a round's description until after its start was excluded

**Fixed** by [event protocol 2](../event-streams.md). After a pause or a start, a stream beyond the last known round waits for the next status, for up to 10 s. A descriptor that a paused *tally* delivers over 2 s after the start still costs the round: waiting longer would make every source hold raw events for as long whenever no round is described. Test: `TestStreamWaitsBrieflyForItsDescriptor`. The rest of this entry describes event protocol 1.

**Found by** an independent model, testing pauses and outages of the collectors.

**How it shows.** After an outage, the tally describes a round shortly before its start. A relay in continuous mode that is paused for 7 s across both gives up the round, although its source has every tick. Once, a tally that was paused before its announcement cost all relays, and so the round.

**Cause.** `findLastUndescribedTick` lets the relay acknowledge ticks after its last known round at once, before a new status. `rewindSources` cannot get those back.

**Remedy.** The relay could withhold those acknowledgments after an interruption, until the next status. That has not been tried. It would rewind daemons by many ticks, which is safe only if every loss and stall of that time is declared again. It would not cover the paused tally.

**Cost.** None, since no fix is in place.

**Test.** `TestRelayIsPausedFromARoundsDescriptionUntilAfterItsStart`, expected to fail.
