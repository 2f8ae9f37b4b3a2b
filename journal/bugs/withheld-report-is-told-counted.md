# A relay that withheld its reports told its sources that they counted

**Found by** an independent model, testing an attempted fix for [unstored consents](unwritable-relay-disk-costs-rounds.md).

**How it showed.** After an aborted round, `send` exited with 0 in each round at a relay with a read-only disk, and the relay was excluded as `no_report`.

**Cause.** The attempt withheld the report, but left the welcome, the acknowledgments and the bye as they were.

**Fix.** The attempt is undone, since it also [lost rounds](withheld-reports-lose-every-round.md).

**Cost.** Without a quorum, a relay with such a disk costs every round again.

**Test.** `TestRelayWithAnUnstoredConsentReportsAfterAnAbortedRound`.
