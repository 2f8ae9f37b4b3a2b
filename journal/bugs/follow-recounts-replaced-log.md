# `send --follow` counted a copy of the log again

The rule for copies described here was [replaced](follow-copy-rule.md).

Found by an independent model, testing the clients.

**How it showed.** After `sed -i.bak` on the log, 372 to 456 events were published for 160.

**Cause.** A new file was taken for a copy only if its predecessor had been deleted, or its modification time was old.

**Fix.** File events decide. A file that was written before it got the log's name is a copy. So is one that its creator fills and closes at once, if the predecessor has been read by another process or still has its writer. A copy's lines are skipped, and the round is lost.

**Wrong guess.** The first version expected the read of the predecessor before the close of the copy. `cp` closes its source last.
Another independent model then got four copies past it: from another directory, with its directory, through a link, and slower than 2 s. So the follower watches the readers of each open file, wherever it is, keeps the
directory's history when a link moves within it, and compares a file that no event explains with the end of its predecessor. The history also spares a link's new target that was created empty long before.

CI then failed once: when a file appeared during a poll, the follower closed it to try again, and took that close for a reader's. It now keeps the file open.

**Remainder.** [Copies that look like appended lines](follow-counts-appended-old-lines.md).

**Cost.** A writer that opens the log for each line looks like an editor, so its rotation costs the round if another process has read the old log.

**Tests.** `TestCopyOfTheLogIsNotCountedAgain`, `TestCopyFromElsewhereIsNotCountedAgain`, `TestSlowCopyIsALossWhenItEnds`, `TestLinkMayMoveToAFileThatWasCreatedEarlier`.
