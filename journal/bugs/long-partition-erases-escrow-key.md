# Open: after a long partition, a keeper's node cannot replace a sibling

**Found by** an independent model, testing the collectors.

**Symptom.** A node was cut off for six rounds. A sibling then died, the node returned, and the round was lost although two nodes ran with their disks.

**Cause.** A node that is cut off must assume that a round has expired without a vote, and [erases its escrow key](escrow-key-outlives-expiry.md). Its siblings knew no other, and went on sealing later rounds' shares to it. A stalled disk erased all keys likewise.

**Partial fix.** A node announces a key for each of the 8 rounds after the next, so an expiry erases only that round's key. It creates one per step. A stalled node erases only the keys whose first round can have expired.

**What remains.** After a partition of more than about 10 rounds, the node still needs both siblings for the rounds that it has missed. No finite stock covers every partition. Forward-secure public-key encryption would, but we know of no maintained post-quantum library for it. A symmetric ratchet does not work: the creator's disk would open the share that it has sealed, and so hold two.

**Cost.** 10 KB more in a node's set of keys, which siblings fetch once per round, and 8 more key files.

**Tests.** `TestLongPartitionCostsANodeNoLaterShare` passes with 5 rounds. `TestPartitionBeyondTheEscrowKeysCostsANodeNoLaterShare`, with 15, is expected to fail.
