# A start with the clock ahead recorded a false outage

**Found by** an independent model, following up on leads.

**Symptom.** A keeper listed itself as not running for an hour in which it ran, for good.

**Cause.** The first step stored the outage by the unconfirmed time, and that record then suppressed the true one.

**Fix.** Outages take a [confirmed time](../confirmed-time.md).

**Cost.** A node that starts while too few others answer to confirm its time gives no reason for that part of a gap.

**Tests.** `TestStartWithTheClockAheadRecordsNoOutage`.
