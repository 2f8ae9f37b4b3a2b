# A stale node overwrote the approval of a restored or new one

Found by an independent model, testing the operator's tools.

**How it showed.** All three nodes went back to the earlier measurement. A node from `node replace` likewise copied a withdrawn approval.

**Cause.** Copies omitted the revisions, so any sibling prevailed.

**Fix.** Copies keep every version. The approvals of an earlier release [merge by their contents](upgraded-node-misses-withdrawal.md).

**Failed attempts.** Ignoring every file that the backup knew also ignored a sibling's withdrawal, as an independent model showed.

**Cost.** None.

**Test.** `TestCopiesKeepEveryVersion`, `TestNodeThatWasDownAcrossTheUpgradeLearnsAnEarlierWithdrawal`.
