# The documented 4,096 statistics were refused

**Found by** an independent model, testing the clients.

**Symptom.** "4097 statistics", for a file with 4,096 tables. The same run showed two limits that the manual omitted: a relay's history is shorter above 33,000 relays, and `/statistic.csv` always has one round.

**Cause.** The limit counted `rejected_events`.

**Fix.** It counts the file's statistics. The manual states the other two limits, which bound a public request's work.

**Cost.** A verifier of v0.2.0 refuses a result with exactly 4,096.

**Test.** `TestStatisticLimitExcludesRejectedEvents`.
