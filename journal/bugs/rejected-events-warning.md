# The warning on rejected events denied counted ones

**Found by** an independent model, testing the roster commands and the results site.

**Symptom.** Events that lacked one field were in every other total, and the warning said "in no other total".

**Cause.** The text held only for malformed lines, which share the counter with mismatched ones.

**Fix.** The warning and the statistic's description name both kinds.

**Cost.** None.

**Test.** `TestRejectionWarningAdmitsPartlyCountedEvents`.
