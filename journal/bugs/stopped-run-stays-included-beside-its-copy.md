# A relay stays included although the tally knew of its copy before the deadline

**Found by** an independent model, reviewing the documented limits.

**Symptom.** One run reported and stopped. A copy with other events sent its conflict notice before the deadline. The result included the relay without those events, and only flagged it. The same followed if the tally lost its disk after the notice.

**Cause.** A sum gives a report back only if the report is sent again, and only the stopped run had it. A restored tally used the notices that the keepers hold only as flags.

**Fix.** The receiving node keeps each masked report in memory until the proposal, and repeats a disputed one through the relay's own path, so no second rule decides what may be subtracted. Before a pending proposal, a node also takes over the notices that the keepers hold.

**Not chosen.** Storing single reports would put them on a disk. Rebuilding the shard would lose the confirmed reports of dead relays.

**Failed attempt.** Keeping a relay's latest report, and then its latest confirmed one. If two vectors of one enrollment arrive at once, both are confirmed, and only the first is in the sum. The node now compares the vector's digest.

**What remains.** The flag, if that node has restarted since the report, or has received over 512 MiB of reports in the round.

**Cost.** About 250 MB more at the tally for 6,500 relays, from the round's end to the proposal, and one copy of each report. An image of a node's memory in that time has all of its masked reports, where it had those in freed memory. Reading one still takes every keeper's round key.

A relay whose disk is reverted to a checkpoint of the round, between its report and the deadline, is now excluded too, although that report was exact. The reverted run cannot omit its notice. It sees a checkpoint, and a source whose later runs it lacks. A copy sees the same if it was started from that checkpoint with a daemon of its own, whose frames expired while the relay was down. The report then lacks those events.

**Tests.** `TestConflictExcludesTheReportOfARunThatHasStopped`, `TestConflictNoticeOutlivesItsSenderAndTheTally`.
