# Open: a shard's stored sum equals its first report

Found by an independent model, reviewing erasure.

**How it shows.** Until a second report is committed, the shard's sum on the tally's disks is that one report. Two copies of a disk likewise differ by the reports between them. The report still has every keeper's masks, so reading it takes all collectors.

**Why it is open.** A confirmed report must count even if its relay dies and the tally restarts. With one confirmed report, the disks together must therefore determine it, and a tally of one node has only one.
Confirming only groups of reports would leave the last relay of a shard unconfirmed. A replicated tally could pad each sum with a secret that is split across its nodes, so that no single disk shows a report. That has not been built.

**Test.** `TestTallyStoresNoReportWhileItHasOnlyOne`, expected to fail.
