# `approve` of a file that was edited in place never reached the siblings

Found by an independent model, testing the operator's tools. [The approval log](wrong-clock-reorders-approvals.md) had caused it.

**How it showed.** An operator edited the first measurement in a node's directory, and approved that text. The command said "latest approval already", and rounds kept the higher epsilon, since the other two nodes never got the file.

**Cause.** The command compared the text on disk, but siblings copy entries, and an edit makes none.

**Fix.** The command adds no entry only if the latest entry has the text's digest and every node can get it.

**Cost.** The first repetition of a first approval at a collector with several nodes stores one more file.

**Test.** `TestApprovalOfAnEditedFileReachesTheSiblings`.
