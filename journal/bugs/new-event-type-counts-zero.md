# A statistic of a new event type takes each older daemon for a true zero

**Found by** an independent model, reviewing the documented limits.

**Symptom.** Half of the daemons lacked the type. Half of the total was missing, at a coverage of 1.

**Cause.** A relay without `event_types` claims every type, and `approve` only warned.

**Fix.** `CheckNewEventTypes` refuses a measurement that makes any relay count a non-standard type for the first time, unless the statistic's role is new too. Asking for that role is the operator's statement that the daemon sends the type. The check goes by the roster's relays and not by the type's name: a type that only one role has counted is as new to the others.

**Not chosen.** A stricter default of `event_types` would exclude relays wholesale. Excluding a relay that has seen no such event would reveal that it saw none.

**Cost.** A new type needs a change of the roster. A network's first measurement has no predecessor, so only `event_types` protects it.

**Test.** `TestNewEventTypeNeedsANewRole`.
