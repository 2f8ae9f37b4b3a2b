# Withheld reports lost every round after an aborted one

**Found by** an independent model, testing an attempted fix for [unstored consents](unwritable-relay-disk-costs-rounds.md).

**How it showed.** Of 10 relays, 2 had read-only disks, and 9 had to report. A keeper's outage aborted one round after the request for consent. Every later round aborted with 8 reports.

**Cause.** The attempt withheld a relay's reports after any round without a result in which its consent was unstored, whatever had lost that round.

**Fix.** The attempt is undone.

**Cost.** Without a quorum, a relay with such a disk costs every round again.

**Test.** `TestRelayWithAnUnstoredConsentReportsAfterAnAbortedRound`.
