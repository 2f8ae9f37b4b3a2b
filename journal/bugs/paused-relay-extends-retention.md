# A paused relay made its senders keep raw events beyond their retention

**Found by** an independent model, testing the clients.

**Symptom.** After a relay had been stopped by a signal for 940 s, `send --continuous` still had 4,675 addresses, and a follower had a deleted log open. The retention is 900 s.

**Cause.** Expiry relied on a connection's end. A write that is blocked kept its copy of 256 KiB, and the follower gave up deleted files only between two connections.

**Fix.** The expiry of buffered bytes interrupts a blocked write, which then goes on with what is still buffered. The follower closes its connection once a deleted file has expired.

**Not chosen.** Closing a sender's connection at each expiry would put a further 512 KiB of events into the paused relay's backlog every second.

**Limit.** Linux has no call by which a sender takes back what its socket has accepted, and closing it does not drop that. Up to 512 KiB per connection stay in the kernel until the relay reads them or exits.

**Cost.** A check every 15 s in the follower.

**Tests.** `TestBlockedWriteKeepsNoExpiredEvent`, `TestInterruptedWriteGoesOnWithTheBytesThatRemain`, `TestDeletedFileExpiresWhileTheRelayIsPaused`.
