# A stale node overwrote the approval of a restored or new one

Found by an independent model, testing the operator's tools.

**How it showed.** All three nodes went back to the earlier measurement. A node from `node replace` likewise copied a withdrawn approval.

**Cause.** Copies omitted the revisions, so any sibling prevailed.

**Fix.** Copies keep every version. A backup of an earlier release has none, and so takes no unversioned file that it already knows; `nodes_differ` then asks the operator. See [the approval log](withdrawn-approval-is-used.md).

**Cost.** None.

**Test.** `TestCopiesKeepEveryVersion`, `TestBackupWithoutARevisionIsNotRevertedByAKnownFile`.
