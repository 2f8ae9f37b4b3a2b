# A batch relay's exclusion showed that it had an event that an `interval` reads

**Found by** an independent model, reviewing the documented limits.

**Symptom.** A relay without sources and without `event_types` was included while its batches had no such event, and excluded once one had.

**Cause.** A batch has no times, so the event cannot be counted, and the relay must not report without it. Only an explicit `event_types` excluded the relay beforehand.

**Fix.** The default declares the standard types, so it now has the same effect. A relay without sources is excluded from a round in which an `interval` reads a type that it declares, whatever its events are.

**Failed attempt.** [Excluding every such relay](../relay-time.md) from a round with any `interval` was built and reverted. It also hit relays whose jobs do not know the statistic's type, and networks of those had no result at all.

**Not chosen.** Dating a batch at its commit, and rejecting only such events, [give wrong totals](../filters-and-intervals.md#batches).

**Cost.** A batch relay without any event of that type is excluded too. With one, it was already.

**Proven limit.** A batch can still have such an event against the relay's declaration: beside a declared daemon, or of a type that is not declared. Take two executions that differ only in that event. Its time is unknown, so no total with that relay is right in the second. The result must name the excluded relays. So either it shows the event, or the relay is excluded in the first execution too, in which it is like every healthy relay.

**Tests.** `TestInclusionOfABatchRelayShowsNoEventOfAnInterval`, `TestIntervalOfAnUndeclaredTypeExcludesNoBatchRelay`, and `TestBatchWithAnEventOfAnIntervalStatisticCostsTheRound` for the limit.
