# `/metrics` repeated a series during a re-keying

**Found by** an independent model, testing the operator's tools.

**Symptom.** Two keys had one collector's name, and so one set of labels.

**Cause.** Collectors are listed by key and were labelled by name.

**Fix.** A name that is taken gets the start of its key appended.

**Cost.** None.

**Test.** `TestMetricsHaveEachKnownCountOnce`.
