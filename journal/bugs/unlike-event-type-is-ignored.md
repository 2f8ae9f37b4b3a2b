# Open: an event type that resembles no measured type is counted nowhere

**Verdict: open**, by a model that checked the argument for a limit. The bytes are equal only because `event_types` is optional, and batches cannot state it. Nor is inclusion required: the same daemon is excluded if it lists its types.

**Rule that would fix it** (not built). The relay's configuration declares the event types of its sources and batches. A round that measures another type excludes the relay, and an event of an undeclared type is rejected. That is an upgrade step for every relay.

**Narrowed** by [event protocol 2](../event-streams.md). A producer that lists its `event_types` costs the round if it lacks a measured one: `TestSourceMustListEveryMeasuredEventType`. The following holds for other producers, and for batches.

Found by an independent model, testing sources.

**How it showed.** 10,000 events of `kalvane.sample` in place of `sample` gave a total of 0, no `rejected_events` and no warning.

**Cause, and two executions.** In one, the daemon's author meant `sample`. In the other, the daemon has an event `kalvane.sample` that this measurement does not read, which must be ignored so that one daemon serves every measurement. The bytes are the same.

**Tried.** Rejecting unused types emptied correct totals, and warning of each fired in correct daemons: see [the scanner](../event-scanner.md). A wider notion of resemblance only moves the edge.

Failing a batch without any measured type would fail the correct batch of a relay that has only unmeasured events, and its exit status would depend on their types.

**Cost of a remedy.** A measurement would list the types that it ignores, and reject all others. That changes its format, and each new type of a daemon would need the collectors' approval.

**Test.** `TestEventTypeThatResemblesNoMeasuredType`, expected to fail.
