# A restored collector refused the current network file

**Found by** an independent model, testing the operator's tools.

**How it showed.** A tally was restored from a backup that preceded two changes of collectors. `network install` refused the current file, with the node stopped or running, and no round ran.

**Cause.** The proof that a started successor is in force came only from the backup's collectors, which had all left.

**Fix.** The command also asks the collectors of the file's present generation. One counts if it has the successor and a round from its start on, which an incoming collector with an abandoned successor has not.

**Cost.** None.

**Test.** `TestRestoredCollectorInstallsASuccessorThatOnlyLaterCollectorsRun`.
