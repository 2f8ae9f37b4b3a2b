# A tally node with a stalled disk counted as healthy

Found by three independent models, testing disks.

**How it showed.** Its siblings' status was clean, relays that preferred it got no descriptor, and a one-node tally closed the round right after the stall.

**Cause.** Polls and status requests need no disk, and nothing measured a write.

**Fix.** A write that has not returned for a poll interval, at least 5 s, is an outage. The node reports `storage_failing`, fails its polls and, if it has siblings, refuses relays. An idle node of several writes `disk-check`.

**Cost.** One write per poll interval at an idle node.

**Test.** `TestNodeWithStalledDiskIsReportedAndRefusesRelays`, `TestStalledDiskMovesTheDeadline`.
