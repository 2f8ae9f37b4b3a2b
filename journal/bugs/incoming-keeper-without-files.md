# An incoming keeper that approved nothing had a clean status

**Found by** an independent model, testing the operator's tools.

**Symptom.** A restore dropped both approvals of a keeper that a successor adds. No status said so, and rounds stopped at the successor's start.

**Cause.** An empty list of approvals counted as unknown.

**Fix.** A collector's approvals are unknown only if its generations are too.

**Test.** `TestEveryCollectorNamesAnIncomingKeeperThatApprovesNothing`.
