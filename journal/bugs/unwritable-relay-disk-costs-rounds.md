# A relay that cannot store its consent still reports, and can cost rounds

**Found by** an independent model, testing the closing of rounds under disk faults. This remains after [the fix for a full disk](full-relay-disk-loses-rounds.md).

**How it shows.** A relay's disk is read-only, stalled or failing, or it is full and either copy-on-write or without the file `consents`. The relay is included and shows no consent. Unless the others are a quorum, each round expires with `consents: 1 missing`.
After the first failed consent, the relay's `status` says to repair the disk or stop the relay.

**Cause.** The tally includes a report without knowing whether its relay can consent, and the relay does not know whether there will be a quorum.

**Failed attempt.** The relay withheld its reports while an earlier round with its report had no result, and its consent for that round was unstored. That was undone, because it [lost rounds that had a quorum](withheld-reports-lose-every-round.md) and [confirmed events that it withheld](withheld-report-is-told-counted.md).

**Not chosen.** Showing an unstored consent allows a second one after a restart. Withholding the report excludes every relay with such a disk, also in the usual case of a quorum.
The design had the relay mark its report, and the tally take a marked one only once a quorum can consent.

**Fix.** The [fix for disjoint sets](disjoint-sets-give-two-sums.md) made that needless: the required count is now at least the quorum. If the other relays could publish without this one, they are a quorum, and publish with it. Otherwise the round is lost with or without its report.

**Test.** `TestReportsOfRelaysThatCannotConsentCostNoRound`, `TestRelayWithAReadOnlyDiskReportsAndShowsNoConsent`.
