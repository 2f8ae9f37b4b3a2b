# After a long partition, a keeper's node could not replace a sibling

**Found by** an independent model, testing the collectors.

**Symptom.** A node was cut off for six rounds. A sibling then died, the node returned, and the round was lost although two nodes ran with their disks.

**Cause.** A node that is cut off must assume that a round has expired without a vote, and [erases its escrow key](escrow-key-outlives-expiry.md). Its siblings knew no other, and went on sealing later rounds' shares to it.

**First fix.** A node announces a key for each of the 8 rounds after the next, so an expiry erases only that round's key. That left partitions of more than about 10 rounds.

**Fix.** A sealed share is wrapped in forward-secure encryption for its round. At an expiry the node advances its last two keys past every round that can have expired, where it erased them. Their public keys stay valid for all later rounds. Discarding a share still erases them.

The scheme is that of Canetti, Halevi and Katz, on CIRCL's BLS12-381, with a tree of 9 hexadecimal digits of the round's start. We know of no maintained library for it, and no cryptographer has reviewed this code. So it only wraps the post-quantum seal, and the stock of 8 keys stays: a flaw, or a quantum computer, undoes only the advance of those two keys, and needs this node's disk and a sibling's from before the expiry.

**Not chosen.** A hash ratchet per pair of nodes would be post-quantum. But the sender would hold an erasable secret too, which a third node cannot forward, and could not seal for an earlier round than its last. A larger stock is still finite.

**Found on the way.** A node that noticed several expiries at once, as after an outage, waited two sync timeouts for each key in turn. The last of nine keys so outlived its round by 18. It now waits once.

**Limit.** A node whose disk stalls or whose starts fail cannot write an advanced key, and erases it. After more than about 10 such rounds it needs both siblings for the open ones.

**Cost.** 96 bytes per announced key and 556 per sealed share, and a pairing with 10 multiplications per seal. An advance takes up to 144 multiplications per key, and writes about 60 KB. A key of v0.4.0 still opens its shares, and cannot advance.

**Tests.** `TestPartitionBeyondTheEscrowKeysCostsANodeNoLaterShare`, `TestAdvancedEscrowKeyOpensNoExpiredShare`, `TestReturningNodeErasesAllExpiredEscrowKeysAtOnce`, `TestAdvancedEscrowKeyOpensOnlyLaterRounds`, `TestNoSubtreeDecryptsForADroppedRound`, `TestEscrowKeyOfAnEarlierReleaseOpensAndDoesNotAdvance`.
