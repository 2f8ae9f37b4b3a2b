# Groups at 400 times the expected total are not implausible

**Found by** an independent model, testing the published figures.

**Symptom.** Five transports had 80,000 identifiers each, with `expected_total = 1000`, and no flag. A flagged count kept its interval in `totals.json`, but not in CSV.

**Cause.** Each estimate was tested alone, and such a count has no total. Only the CSV encoder cleared the interval.

**Fix.** Counters and groups share one test, in which each bin has its own sigma. The interval is cleared where the value is built.

**Cost.** `low` and `high` of an implausible distinct count are null in `totals.json`.

**Test.** `TestGroupsThatAreImplausibleOnlyTogetherHaveNoInterval`.
