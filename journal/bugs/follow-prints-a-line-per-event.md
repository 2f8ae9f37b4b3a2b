# The follower's messages counted the events

Found by an independent model, testing the clients.

**How it showed.** 23 events after a heartbeat with `last` gave 23 equal lines on standard error, which a service manager stores with their times.

**Cause.** Each poll with a loss printed it.

**Fix.** `send` prints each cause of a loss once, as the client does for rejections.

**Cost.** A later loss with the same cause shows only in the relay's log and status, and in the follower's line on the relay's changed answer.

**Test.** `TestEachCauseOfALossIsPrintedOnce`.
