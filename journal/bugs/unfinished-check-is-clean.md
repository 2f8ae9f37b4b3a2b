# An unfinished check of a result counts as a clean one

**Found by** an independent model, testing the published figures.

**Symptom.** With three distinct counts of 4,000 groups, the first `status` after each implausible result exited with 0.

**Cause.** The check began only when asked, estimated eight rounds without a cache, and gave no problem after one second.

**Fix.** A collector polls its own list and starts the check. That judges the plausibility before it loads any history, and caches the estimates. Each problem stays until a later check has reached its own verdict.

**Not chosen.** A problem for the unfinished check itself would raise an alarm after every large, healthy result.

**Cost.** One list of rounds every 1 to 15 s, and a second cache of up to 6 MB. A new problem appears as late as the check takes.

**Tests.** `TestUnfinishedCheckKeepsTheEarlierProblem`, `TestResultIsCheckedBeforeAnyRequestAndWithoutItsHistory`.
