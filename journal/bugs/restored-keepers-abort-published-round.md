# Restored keepers aborted a published round

**Found by** an independent model, testing the operator's tools.

**How it showed.** Both keepers were restored from backups while the tally was stopped. They aborted a round that the tally had published.

**Cause.** A keeper signed an abort once it had caught up with the other keepers, even if those [lacked the history](peer-without-history-ends-catch-up.md) too.

**Fix.** A new or restored node signs or consents to no abort until it has fetched the history.

**Cost.** Such keepers' lost rounds stay `unconfirmed` until the other collectors answer.

**Test.** `TestRestoredKeeperAbortsOnlyOnceItHasTheHistory`.
