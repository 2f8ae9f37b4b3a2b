# The shipped measurement makes collectors keep group sums

**Found by** an independent model, reviewing the documented limits.

**Symptom.** Seizing the only honest keeper after its vote gave seven rounds of sums over groups of about 32 relays, without any operator agreeing to an audit.

**Cause.** The shipped file had `[audit] enabled = true`.

**Fix.** It has `false`. The runbook enables audits once a total is suspect. Approved measurements keep their digests, and the test network's workloads keep audits on.

**Cost.** Naming a liar takes an approval and two or three more rounds. One that lies only once is never named.

**Test.** `TestShippedMeasurementKeepsNoAuditRecords`.
