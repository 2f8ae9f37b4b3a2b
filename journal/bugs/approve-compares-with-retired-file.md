# A restored collector compared a new file with a retired one

**Found by** an independent model, testing the operator's tools.

**How it showed.** Rounds had moved from epsilon 0.3 to 0.1 since a keeper's backup. After the restore, `approve --dry-run` listed no change for a file with 0.3.

**Cause.** The listing compared only with the log's latest approval.

**Fix.** If that is not in force, the command also lists the changes from the file in use.

**Limit.** Before its first start, a restored node cannot know that file.

**Cost.** None.

**Test.** `TestApproveComparesWithTheFileInUseIfThePreviousApprovalIsRetired`.
