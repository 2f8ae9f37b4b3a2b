# `/statistic.csv` was incomplete during catch-up

**Found by** an independent model, testing the roster commands and the results site.

**Symptom.** It answered 404, and then 200 without most rounds. The pages called published rounds "expired".

**Cause.** The CSV shared the pages' tolerance of an incomplete list, without their notice.

**Fix.** The CSV, and a statistic that is not found, answer 503 during catch-up. Pages show an unconfirmed round as unknown. The CSV also stays within its 4 MiB now.

**Cost.** None.

**Test.** `TestHistoryIsUnavailableDuringCatchUp`, `TestBrowserShowsNoOutdatedOutcomeOrPromise`.
