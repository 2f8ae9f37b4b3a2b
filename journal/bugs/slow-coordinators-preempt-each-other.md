# On slow disks, two coordinators preempted each other until the expiry

**Found by** the reproduction of [another bug](join-timeout-never-grows.md), which failed in about one run of eight.

**How it showed.** Every write of the tally took 2.1 s, and one of three nodes was down. In 30 rounds, the proposal came 11 to 42 s after the deadline, with a median of 24 s. The expiry was after 40 s.

**Cause.** Node 1 took over after two poll intervals, which were 4 s, while node 0 needed up to ten writes in sequence to close the shards and store the draft and its approval. Each preemption cost a backoff and a new preparation. The consent's approval had added one more step at which they met.

**Fix.** A node also leaves each earlier coordinator the time of ten writes of its own disk. With a fixed delay of that size, 30 rounds took 7 to 26 s, with a median of 13 s.

**Wrong guess.** The join's timeout was not involved: all reports were confirmed.

**Cost.** A node with a slow disk takes over later, by at most 30 s, from a sibling that answers and makes no progress.

**Test.** `TestTakeoverAllowsForSlowWrites`.
