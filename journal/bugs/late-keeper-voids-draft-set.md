# A restored tally gave up its draft set before it could take any report

**Found by** an independent model, testing the fix that [shortened the wait for a draft set](restored-tally-drafts-another-set.md).

**How it showed.** Of ten relays, one missed the deadline and six consented. The tally lost its disk and was restored, and a keeper was down until 1.1 grace periods before the expiry. Every relay ran, and the round aborted with `consents: 4 missing`.

**Cause.** The tally stopped refusing other relays 1.25 grace periods before the expiry, unless it had started late itself. A restored tally takes no report without every keeper, so all reports arrived after that time, the late relay's among them.

**Fix.** The half grace period for the draft set counts from the end of any outage that moves the report deadline. That deadline is a whole grace period after the outage, with the same or a later limit, so an incomplete set has as much time for consents and votes as before.

**Cost.** After a late outage, relays outside the draft set are refused for up to a quarter of a grace period.

**Test.** `TestKeeperOutageExtendsTheWaitForThePendingSet`.
