# A restored collector said that the roster in use waits for a person

**Found by** an independent model, testing the operator's tools.

**Symptom.** `status` reported "Rounds keep an earlier roster" for good, while rounds used the signed one.

**Cause.** The backup lacked the person's approval, so the roster exceeded the limits.

**Fix.** A roster that the collector signs already waits for nobody, whatever the reason would be.

**Test.** `TestRosterInUseWaitsForNobody`.
