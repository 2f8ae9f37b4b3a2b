# A relay that a restored tally had excluded revoked nothing

**Found by** an independent model, testing [the fix for a false revocation](included-relay-revokes-round.md).

**How it showed.** The tally confirmed a report, lost its disk, and fixed a set while that relay was cut off. The result excluded the relay, and its `send --continuous` exited with 0.

**Cause.** The status of a closed round did not say who was included. The relay inferred that from its report's confirmation.

**Fix.** From the result until the expiry, the status has `has_result`, and the enrollment digest of the relay's included report. The relay revokes the round exactly if that is not its own report's digest. A flag per key would pass a copy's report for this run's.

**Cost.** Two fields in protocol 3. Each tally node reads a result once per run, under its mutex (a median of 2.4 ms for 6,500 relays on idle cores), and caches 91 bytes per included relay for each unexpired round. An aborted round has no result, and still revokes no confirmed report.
A relay that is [cut off until the expiry](expired-round-inclusion-is-unknown.md) needed a further fix.

**Test.** `TestRelayRevokesARoundExactlyIfItsResultLacksTheReport`, `TestStatusNamesTheIncludedEnrollmentUntilTheCutoff`.
