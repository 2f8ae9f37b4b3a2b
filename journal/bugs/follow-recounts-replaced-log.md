# `send --follow` counted a copy of the log again

Found by an independent model, testing the clients.

**How it showed.** After `sed -i.bak` on the log, 372 to 456 events were published for 160.

**Cause.** A new file was taken for a copy only if its predecessor had been deleted, or its modification time was old.

**Fix.** File events decide. A file that was written before it got the log's name is a copy. So is one that its creator fills and closes at once, if the predecessor has been read by another process or still has its writer. A copy's lines are skipped, and the round is lost.

**Wrong guess.** The first version expected the read of the predecessor before the close of the copy. `cp` closes its source last.

**Cost.** A writer that opens the log for each line looks like an editor, so its rotation costs the round if another process has read the old log.

**Test.** `TestCopyOfTheLogIsNotCountedAgain`.
