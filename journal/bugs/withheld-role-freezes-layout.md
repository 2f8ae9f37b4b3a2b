# A role that is withheld in every second round freezes its sketch

**Found by** an independent model, reading the code.

**Symptom.** A saturated sketch would keep its layout for as long as one of the two latest results withheld its role. This was not run with processes.

**Cause.** A withheld result counted as an implausible one, which keeps the layout.

**Fix.** The tally takes the two latest results that have the role, among the last 16. Only without any does it keep the layout.

**Cost.** Up to 16 summaries are read for a descriptor, instead of 2.

**Test.** `TestRoleThatIsWithheldInEverySecondRoundDoesNotFreezeTheLayout`.
