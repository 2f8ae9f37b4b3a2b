# A keeper that was added again was unreachable long before a round needed it

**Found by** an independent model, testing the operator's tools.

**Symptom.** Ten rounds before its return, the tally reported the critical `collector_unreachable`.

**Cause.** `IsIncoming` looked at the first generation that had ever listed the key.

**Fix.** It starts at the generation of the previous round.

**Cost.** None.

**Tests.** `TestReturningCollectorIsIncomingUntilARoundNeedsIt`.
