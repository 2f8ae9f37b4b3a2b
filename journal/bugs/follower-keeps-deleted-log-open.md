# The follower kept a deleted log while its daemon was stopped

**Found by** an independent model, testing the clients.

**Symptom.** A daemon had stopped, and its log was deleted. All 5,000 addresses stayed readable through the follower's descriptor, and 1,100 in its heap.

**Cause.** It closed a file only once a later one had data, because a writer goes on in a deleted file until it reopens the log.

**Fix.** It also closes a deleted file whose only line without a receipt is a last heartbeat, or that has not been written for 15 minutes.

**Cost.** None.

**Test.** `TestFollowerClosesTheDeletedLogOfAStoppedDaemon`.
