# Each of the coordinator's scans waited for every hung node again

**Found by** an independent model, testing [the fix of the relays' waits](hung-minority-withholds-consents.md).

**Symptom.** Nodes 0 to 2 of seven were paused at a deadline that was 10 s before the expiry. The round was aborted with every report confirmed.

**Cause.** A scan asks a shard's nodes in a fixed order, and gives each that still counts as reachable a second. A closing takes several scans.

**Fix.** From the deadline on, a scan of a shard with more than three nodes begins at the node that answered the previous one. With three, the coordinator asks its own replica first, as before.

**What remains.** The first scan after the hang still takes a second per hung node.

**Cost.** A node that has returned gets no scan of that round first, so its reports' commits can be preempted once more.

**Test.** `TestClosingScanSkipsTheNodesThatLeftThePreviousOneUnanswered`.
