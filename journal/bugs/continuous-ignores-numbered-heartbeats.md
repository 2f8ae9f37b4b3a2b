# `send --continuous` ignored numbered heartbeats

**Found by** an independent model, testing `send`.

**How it showed.** Each second of a pipe began with a numbered heartbeat. A stall of 0.3 s across the round's end gave 210 of 200 events, and one of 0.8 s excluded the relay. Failed writes that `event_count` declared gave 50 of 200, and an end without `last` 180 of 190.

**Cause.** Only the follower parsed heartbeats.

**Fix.** Both forwarders pass their lines through `heartbeatChain.checkLine`, a pipe from its first numbered heartbeat on. Each heartbeat dates the lines after it, and holds their tick until the next one.
A pipe's reader and its timer are separate goroutines, so after a stall the timer could close a tick before that tick's lines were read. It now waits until the reader has handled what the pipe holds. A first version polled before every read, and hung on a FIFO that had never had a writer.

**Cost.** A numbered pipe's lines are validated in `send` too. Its daemon keeps the relay waiting while it writes no heartbeat. A pipe with bare heartbeats or none has no new check.

**Test.** `TestContinuousChecksOnlyNumberedHeartbeats`, `TestContinuousDeclaresALateHeartbeat`, `TestMarkOfAPipeFollowsItsBacklog`.
