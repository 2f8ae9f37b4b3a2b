# Collectors waited forever for the history of one that had left

*[Complete ranges](../complete-ranges.md) have replaced the mechanism of this fix.*

**Found by** an independent model, testing recent fixes.

**How it showed.** A keeper was re-keyed. Later all collectors were restored, or upgraded from v0.1.0. From then on a restarted tally answered 503 while any one keeper was down.

**Cause.** With no peer that [had the history](peer-without-history-ends-catch-up.md), a node awaited the previous generation, whose departed collector had stopped for good. So no node ever counted toward a read quorum.

**Fix.** A node awaits departed collectors that do not answer only if no collector has stayed and it has no earlier round, or if it has begun to fetch from one.

**Cost.** [A round that only a departed collector has](only-departed-collector-has-round.md) can be denied.

**Test.** `TestCollectorsThatAllLackTheHistoryAwaitNoDepartedOneForever`.
