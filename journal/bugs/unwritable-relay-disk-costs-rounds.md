# Open: a relay that cannot store its consent still reports, and can cost one round

**Found by** an independent model, testing the closing of rounds under disk faults. This remains after [the fix for a full disk](full-relay-disk-loses-rounds.md).

**How it shows.** A relay's disk is read-only, stalled or failing, or it is full and either copy-on-write or without the file `consents`. The relay is included and shows no consent. Unless the others are a quorum, the round expires with `consents: 1 missing`.
After the first failed consent, the relay's `status` says to repair the disk or stop the relay.

**Cause.** The tally includes a report without knowing whether its relay can consent, and the relay does not know whether there will be a quorum.

**Partial fix.** Every later round was lost too. Now a relay withholds its reports while an earlier round that has its report has no result, and its consent for that round is unstored. It reports again after that result or a successful write, so a relay beside a quorum stays included.

**Still open.** The first such round of each run is lost, as is one that the relay has reported before it was asked. When it reports, the relay has received the same messages whether or not there will be a quorum, and its disk can also fail after the report.
These remedies were not built. Showing an unstored consent allows a second one after a restart. Withholding the first report excludes every relay with such a disk, also in the usual case of a quorum, which `TestRelayCountsAndReportsWhileItsDiskIsStalled` forbids.
A protocol change is left to try: the relay marks its report, and the tally takes a marked one only once a quorum can consent.

**Cost.** A relay with such a disk is also excluded until its repair if that round has failed for another reason after the request for consent.

**Test.** `TestRelayWithholdsItsReportAfterItsDiskHasCostARound`; expected to fail: `TestRelayWithAReadOnlyDiskReportsOnlyIfItCanConsent`.
