# An approval repeated after a restore revived a retired roster

**Found by** an independent model, testing the runbooks.

**How it showed.** After a backup, all collectors approved one roster and then followed another. A restored keeper repeated the approval, as the runbook says. Every `status` called the retired roster newer and advised approving it, and the keeper reported `roster_source_failing` for the roster in use.

**Cause.** `ReplayUsage` took each command since the restore for later than every approval that the log lacked, and nobody repeats a followed approval. The follower compared a signed roster only with the latest approval.

**Fix.** At a node that follows rosters, a missed round that replaces a roster also retires the commands for it since the restore. The signed roster in use is no failure if only a person's approval is later, and supplies its content to a node that lacks it.

**Cost.** An intended return to such a roster looks like a repetition before the first start, so the operator approves it afterwards; `status` names the missing approval. A repeated approval of a roster that no round has used looks like a new one, and stays pending.

**Test.** `TestApprovalRepeatedAfterARestoreRevivesNoRosterThatAFollowedOneHasRetired`, `TestSignedRosterInUseIsAcceptedAfterARepeatedApproval`.
