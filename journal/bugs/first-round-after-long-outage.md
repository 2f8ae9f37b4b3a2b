# The first round after a long outage was lost

Found by an independent model, checking histories.

**How it showed.** After 157 s without the tally, only 4 of 12 relays got the next descriptor in time.

**Cause.** A relay whose last round had expired forgot the schedule, and dialed as seldom as once a minute.

**Fix.** The retry limit outlasts the last round, and is stored with the schedule.

**Failed attempts.** A longer notice at the tally worked, but skipped a round that can run.

**Cost.** Format: one more field in a relay's schedule.

**Test.** `TestDialIntervalKeepsItsLimitAfterTheLastRound`.
