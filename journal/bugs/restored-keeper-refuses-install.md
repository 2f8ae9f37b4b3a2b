# A restored keeper refused the runbook's `network install`

Found by an independent model, testing the operator's tools.

**How it showed.** It asked for a running node.

**Cause.** Every successor without all endorsements needed one.

**Fix.** A stopped node accepts a started successor that another collector runs, if it has stored no conflicting round.

**Cost.** None.

**Test.** `TestRestoredKeeperInstallsASuccessorThatOthersRun`.
