# A keeper's node that missed the vote kept the whole key in memory

**Verdict: open**, by a model that checked the argument for a limit. The proof omits a node that is cut off and runs, which could erase its key before the others vote. For a paused node it shows that memory outlives the vote, but not that this memory must have the whole key.

**Rule that would fix it** (not built). For a running node: a worker's lease needs a sibling's answer, and siblings vote without a node only once that lease has expired. For a paused one: three independent keys per keeper, two at each node. That triples the enrollments.

Found by a model, while designing [the keeper's replication](../keeper-replication.md#where-the-key-is). Partly fixed.

**How it showed.** A node that was cut off over its keeper's vote kept the round key in its worker until it learned of the outcome, or until the expiry, 20 hours later.

**Cause.** Every node rebuilds the key to recover seeds in advance, and only a ballot, an outcome or the expiry ended its worker.

**Fix.** A node that no sibling has answered for a poll interval plus 10 s ends its workers and keeps its shares. It can sign nothing alone, and rebuilds the key from the first sibling that answers.

That rule runs in the node's steps, so a node whose disk had stalled, or whose process was stopped without its workers, still kept the key until it went on. A worker therefore has a lease, which each request and the node's steps renew, and exits after two poll intervals without either, at least 30 s.

No vote precedes the round's end, so both leases now end at most 30 s after it or after their renewal, whatever the schedule. With daily rounds that was 10 minutes.

**Rejected.** Siblings could delay their vote until an absent node's lease has expired. That erases no key earlier: the cut-off node holds it for the same 30 s, and the tally has the same reports. It would delay every result by up to 30 s after a node's failure, which exceeds the publish timeout of short schedules.

**Still open.** The key stays for up to 30 s, and for as long as the workers are paused too. A copy of its memory or of two key directories also outlives the vote. Take one execution in which the third machine is paused and one in which it is destroyed. The other two get the same messages in both, and must vote in the second, while in the first no instruction runs that could change its memory. Rebuilding the key only for each request would shorten the exposure, but the recovered seeds reveal as much. Threshold decapsulation would avoid the whole key, but Go has none for ML-KEM.

**Cost.** After such a cut, stall or stop, the node recovers its seeds again, as after a restart. One message per worker and quarter of a lease.

**Test.** `TestIsolatedNodeKeepsOnlyItsShareAndVotesAfterItsReturn`, `TestWorkerEndsWithItsLease`, `TestRunningKeeperHoldsAShortLeaseAtAllTimes`; expected to fail: `TestPausedNodeHasNoKeyInMemoryAfterTheVote`.
