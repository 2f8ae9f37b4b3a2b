# A second follower through a link counted every event twice

Found by two independent models, testing clocks and the public interfaces.

**How it showed.** One `send --follow` had the log's path and one a symbolic link to it. 320 events were published for 160.

**Cause.** The lock was a byte of the link's directory, selected by the link's name.

**Fix.** The lock is on the resolved directory and name, and moves with them. A hard link or a bind mount has another name, so each open file also locks a byte of the root directory that its inode selects. A lock on the log itself could block the daemon.

**Cost.** None.

**Test.** `TestSecondProcessCannotFollowAnotherNameOfTheLog`.
