# `backup` succeeded with 1 of 20 results

Found by an independent model, testing the operator's tools.

**How it showed.** A wiped keeper was fetching its history, and answered 503 for `/v1/rounds`. `backup` exited 0 with the one round that it had. It also succeeded after files of `state/rounds/` had been deleted.

**Cause.** The records on disk were the only evidence of which results exist.

**Fix.** The command asks a running node first. It writes the archive and fails if the node cannot show within 5 s that it has every round, or has published more rounds than the archive holds. A result without its record is an omission too.

**Limit.** A stopped node's backup holds the rounds that it has stored. So does that of a node which has never known a round, such as one that is being set up.

**Failed attempt.** The first version wrote no archive for a user who may read the files but not connect to the status socket, as an independent model found.

**Cost.** `backup` writes the archive but exits 1 for such a user, and at a running node that has restarted and cannot reach enough collectors.

**Test.** `TestBackupFailsIfTheRunningNodeMayHaveMoreResults`, `TestBackupIsWrittenAlthoughTheNodeCannotBeAsked`, `TestAdviceRepairsEveryFileOfAPublishedRound`.
