# On slow disks, preemptions and backoffs delayed the proposal until the expiry

**Found by** the reproduction of [another bug](join-timeout-never-grows.md), which still failed in about one run of 25 after a [first fix](slow-coordinators-preempt-each-other.md).

**How it showed.** Every write of the tally took 2.1 s, and one of three nodes was down. The round expired 40 s after the deadline, and needed its proposal within about 34 s.

| Version | Proposal after the deadline: minimum, median, 90th percentile, maximum | Lost rounds |
|---|---|---|
| Before | 7 s, 18 s, 35 s, never | 5 of 75 |
| After | 7 s, 9 s, 12 s, 28 s | 0 of 150 |

**Cause.** A trace of each phase showed that the two nodes preempted each other mostly in the shards, before any takeover. A preparation and a commit take three writes, but:

- A scan asked a shard's second node after 1 s, so one coordinator caused two proposers.
- A new register's phases timed out after 2 s, which sent relays and scans to the other node. Its first backoffs were also shorter than the other node's commit.
- Later backoffs lasted 8 to 17 s, and continued when the other node had long committed.
- Node 1 took over ten writes after the deadline, even if node 0 had just closed the shards. Its estimate of a write was the latest operation of any kind, and a deletion has one fsync instead of two.

**Fix.** A wait for another node allows for that node's writes, and follows its progress.

- The estimate is the latest `Write` that has not stalled.
- A scan waits six writes more before it asks another node, unless the first fails its polls. A phase's timeout is at least 2 s and two writes, and a backoff after a preemption at least four writes.
- A backoff ends once the other proposer has committed and sends no further commit.
- The ten writes before a takeover count again from each closed shard, the draft and the approval.

**Failed attempts.** The scan's delay alone lost 11 of 60 rounds, because the early second request had also bypassed long backoffs. All rules but those for backoffs lost 3 of 60. Ending a backoff by the node's own write latency alone starved a proposer in `TestCompetingProposersAllMakeProgress`, so the measured phase counts too.

**Cost.** A node with a slow disk notices a lost message later, by up to two writes in a phase and six in a scan. It takes over from a sibling that answers but has stopped midway ten writes after that one's last step. Each node estimates its peers' disks by its own, so a fast node with a slow sibling waits no longer than before.

**Test.** `TestScanAllowsForSlowWritesBeforeItAsksAnotherNode`, `TestTakeoverOfAProposalCountsWritesFromTheLatestProgress`, `TestFirstUpdateAllowsForSlowWrites`, `TestFirstBackoffAllowsForSlowWrites`, `TestBackoffEndsAfterTheOtherProposersCommit`, `TestWriteLatencyIgnoresRemovalsAndStalls`.
