# Open: a shard's stored sum equals its first report

Found by an independent model, reviewing erasure.

**How it shows.** Until a second report is committed, the shard's sum on the tally's disks is that one report. Two copies of a disk likewise differ by the reports between them. The report still has every keeper's masks, so reading it takes all collectors.

**Why no fix exists.** A confirmed report must count even if its relay dies and the tally restarts. With one confirmed report, the disks must therefore determine it, and any pad would have to be stored beside it.
Confirming only groups of reports would leave the last relay of a shard unconfirmed.

**Test.** `TestTallyStoresNoReportWhileItHasOnlyOne`, expected to fail.
