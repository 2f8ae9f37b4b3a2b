# An event type that resembles no measured type was ignored silently

**Verdict: a [proven limit](../../docs/threat-model.md#proven-limits)**, checked by a model that did not write the proof. A misspelled type and an unmeasured one are the same bytes. The second is no fault, and no published value may depend on it. That holds with explicit `event_types` too.

**Fixed** by `event_types` in the relay's configuration, which covers batches too. A round that measures another type excludes the relay. An event whose type is neither measured nor declared gets a warning. The default declares the four types of the shipped measurement and each measured type, so `kalvane.exit_stream` is reported without any setting. Tests: `TestRoundThatMeasuresAnUndeclaredTypeExcludesTheRelay`, `TestOnlyTheSourceLearnsOfAnEventOfAnUndeclaredType`.

**What remains** is a [proven limit](../../docs/threat-model.md#proven-limits): only the source learns of such an event. It cannot be told from one that the measurement leaves out on purpose, and no `user_bound` limits those. If they added to `rejected_events`, one user could move that counter beyond its noise. If one cost the round, the inclusion would publish it without noise. So no published value may depend on them.

**With explicit `event_types`** the relay knows that the event is undeclared, but not what it means. A model that checked the proof asked for this case. Let the declaration list `sample`, and let one user cause one `kalvane.sample`.

| Execution | The daemon | The total of `sample` |
|---|---|---|
| 1 | Misnames `sample` | Lacks 1 |
| 2 | Reports every `sample`, and has gained an unrelated type in an upgrade | Is exact |
| 3 | The same, without that user | Is exact |

The relay has the same inputs in 1 and 2. It must be included in 3, and the privacy guarantee then requires its inclusion in 2, which differs by one user. So it is included in 1. A further model has checked this argument.

A [batch with an event that an interval reads](../filters-and-intervals.md#batches) does cost the round by one event. That case has no execution 2: the event is a measured one, and a total without it is certainly wrong. The threat model lists it as a leak.

**Not chosen.** A required declaration would exclude every relay with a custom measurement at the upgrade, and an operator who declares the intended name would still get a total of 0. An error in place of the warning would cost a reply per event, and would turn the exit status of a correct `send --continuous` into 1.

**Narrowed** by [event protocol 2](../event-streams.md). A producer that lists its `event_types` costs the round if it lacks a measured one: `TestSourceMustListEveryMeasuredEventType`. The following holds for other producers, and for batches.

Found by an independent model, testing sources.

**How it showed.** 10,000 events of `kalvane.sample` in place of `sample` gave a total of 0, no `rejected_events` and no warning.

**Cause, and two executions.** In one, the daemon's author meant `sample`. In the other, the daemon has an event `kalvane.sample` that this measurement does not read, which must be ignored so that one daemon serves every measurement. The bytes are the same.

**Tried.** Rejecting unused types emptied correct totals, and warning of each fired in correct daemons: see [the scanner](../event-scanner.md). A wider notion of resemblance only moves the edge.

Failing a batch without any measured type would fail the correct batch of a relay that has only unmeasured events, and its exit status would depend on their types.

**Cost of a remedy.** A measurement would list the types that it ignores, and reject all others. That changes its format, and each new type of a daemon would need the collectors' approval.
