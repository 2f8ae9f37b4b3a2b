# A statistic's period links led to 404

**Found by** an independent model, testing the operator's tools.

**How it showed.** "Earlier" or "Later" on a statistic's page gave 404 if the measurement of that period lacked the statistic, with no link onward.

**Cause.** The page took a statistic that is absent from one period for an unknown one.

**Fix.** While another period exists, the page says that this one has no value, and keeps its links.

**Not chosen.** Searching all periods for the statistic would read an unbounded number of results.

**Cost.** A misspelled name gets that page instead of 404, unless the period covers every round.

**Test.** `TestPeriodLinksCrossPeriodsWithoutTheStatistic`.
