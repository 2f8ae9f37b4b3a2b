# A failed scrape postponed `KalcountApprovalOverdue` by two days

**Found by** an independent model, testing the operator's tools.

**How it showed.** With one missing sample in two days, the alert never fired.

**Cause.** Prometheus restarts the wait of an alert whose series is absent.

**Fix.** The rule uses the last sample of the past hour.

**Cost.** A node that is down for over an hour still restarts the wait, and raises its own alert.

**Test.** "a failed scrape does not postpone the alert on a forgotten approval" in `alerts_test.yml`.
