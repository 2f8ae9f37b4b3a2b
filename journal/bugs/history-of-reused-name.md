# A new relay had the history of another operator's relay

**Found by** an independent model, testing the operator's tools.

**How it showed.** A relay that had never run was "included in 7 of the 10 published rounds", because a removed relay had had its name.

**Cause.** To follow a change of key, the history fell back to the name alone.

**Fix.** It falls back to the name and the operator.

**Cost.** A relay that changes its key and its operator at once starts a new history.

**Test.** `TestHistoryFollowsANameOnlyWithinOneOperator`.
