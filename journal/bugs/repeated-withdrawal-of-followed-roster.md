# A repeated withdrawal of a followed roster recorded nothing

**Found by** an independent model, testing the operator's tools.

**How it showed.** An operator withdrew a signed roster, restored an earlier backup, and repeated the withdrawal as the runbook says. The node followed that roster again, and rounds used it.

**Cause.** `approve` skipped a repetition of the latest approval if every sibling answered. The time of a person's approval is what refuses earlier signed rosters, and the backup had the old time.

**Fix.** Every `approve` stores an entry. The exception for siblings that do not answer is gone with that.

**Cost.** About 100 bytes of log per repetition. A script that repeats `approve` refuses a signed roster that the node has not polled yet.

**Test.** `TestRepeatedApprovalRefusesEveryRosterThatWasSignedBefore`.
