# The supervisor's scan of `/proc` delayed the heartbeats

**Found by** an independent model, testing the fixes of `send`. It is a regression of [the scan for descendants](orphan-failure-costs-wrong-round.md).

**Symptom.** Under `send --continuous -- COMMAND`, 16 daemons on 2 cores each double-forked 100 helpers a second. Only 64 of 224 relay-rounds were included. Most of the others were "over 0.5 s late", and in the rest a helper had ended before any scan saw it.

**Cause.** Each heartbeat waits for the supervisor to reap, and the scan ran on the goroutine that reaps. It also read the parent of every new process of the machine, so any other program could make it slow.

**Fix.** The scan has its own goroutine. It takes the orphans from the supervisor's list of children, reads no parent of a process that precedes the command, and at most 64 per scan outside the command's process group. The same run then included 224 of 224.

**Cost.** While a machine has more new processes than that, a helper in another group can stay unseen until its adoption. If it has failed by then, it counts as a writer, which costs the round and changes no total.

**Tests.** `TestBlockedScanDelaysNoHeartbeat`, `TestScanReadsALimitedNumberOfParentsOutsideTheCommandsGroup`, `TestScanFindsAnOrphanWithoutItsAncestry`.
