# A relay's later report overtook its earlier one, which was excluded

**Found by** an independent model, testing slow links. It was seen once, at a restored tally.

**Cause,** by reading. A node grants earlier rounds first, but only among the requests that it has. While the earlier round's enrollment waited for the keepers, the later report took the connection, and the earlier round's next request waited behind it.

**Fix.** A report does not begin while an earlier sealed round still has a request to send. It yields for a sixth of the grace period without progress, because the earlier round may be lost.

That time [does not restart at another node](lost-round-blocks-later-reports.md).

**Not chosen.** Moving the earlier deadline for the uploads of later rounds would take the time that a closing needs on a slow link.

**Cost.** After an outage, a later report can leave that much later. A wait for the keepers that outlasts the bound still lets it overtake.

**Test.** `TestEarlierRoundsReportPrecedesALaterOne`. The first case was not reproduced on real processes.
