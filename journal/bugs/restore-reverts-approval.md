# A stale node overwrote the approval of a restored or new one

Found by an independent model, testing the operator's tools.

**How it showed.** All three nodes went back to the earlier measurement. A node from `node replace` likewise copied a withdrawn approval.

**Cause.** Copies omitted the revisions, so any sibling prevailed.

**Fix.** Copies keep every version. A backup of an earlier release has none, and so ignores a sibling whose approvals of that release it already holds in the same order. See [the approval log](withdrawn-approval-is-used.md).

**Failed attempts.** Ignoring every file that the backup knew also ignored a sibling's withdrawal, as an independent model showed.

**Cost.** None.

**Test.** `TestCopiesKeepEveryVersion`, `TestBackupWithoutARevisionCopiesOnlyFromALaterSibling`.
