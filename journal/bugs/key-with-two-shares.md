# A key that was created without one node needed both of the others

Found by an independent model, reproducing the known limits.

**How it showed.** Node 2 was down when a key was created. Node 1 then died before node 2 returned. The round was lost although two nodes ran with their disks.

**Cause.** A node took a share only from both holders, because one that never had a share looks like one that has used it and lost its disk.

**Fix.** Each node stores *escrow keys* beside its round keys, and announces their public halves. A key's creator seals each sibling's share to one, and every holder stores the ciphertexts until the round is closed. The escrow key and the ciphertext together are treated as the share of a member that is offline, so the earlier arguments apply:

| Rule | Without it, the search finds |
|---|---|
| A node erases the escrow key with its ballot or abstention | The key from the disks after the vote |
| ... and before it refreshes its share | The same, with a replaced disk |
| Only the incarnation that the creator has recorded opens the share. A disk therefore begins every round under one stored incarnation. | A release beside an abort |
| Until then, the node stores the successors that it hears of | The same |
| A disk opens a share once | The same, after the loss of the share's file |
| The ciphertext outlives the holder's share | A lone ballot that nobody can complete |

An escrow key is named by the first round that it may serve, and giving up a share erases the keys up to that round. Before a node stores a share, it announces a key for the rounds after it. That one serves an outage of any length, [unless a round expires](escrow-key-outlives-expiry.md), and the returning node opens all its rounds from one answer.

The breadth-first search has three nodes, two proposals, release and abort, and any two restarts, lost share files or replacements, in which replaced processes keep running. It finds no second vote, no release beside an abort and no key after the vote in 7.0 million states. With one proposal and three restarts, every pair of nodes can vote from every state. CI runs it with one fault. Its exchanges are atomic, so random schedules of the real code cover delayed messages.

**Tried or rejected.** Creating keys only with all three nodes loses every round while one is down. Taking the share from one holder lets two pairs vote twice, and does not help after that holder's restart. A stock of one-time keys ends after as many rounds. An escrow only for nodes that are known to be down misses one that stops between the probe and the offer. The search at first let two slots be empty at once, and found that a keeper then forgets its release; it does so without an escrow too.

**The creator's own share.** It has no escrow, and the creator used to erase it when its offer failed. A simulated schedule cut the creator off just after a sibling had accepted: the key was described, and the round was lost when another node left. The creator now keeps its share until each receiver has answered a poll without the key (`TestCreatorKeepsItsShareOfAnUnansweredOffer`).
It withholds the escrow meanwhile. An independent model found that this did not end with the key's description, so the round was lost if the only receiver failed. Any sibling's answer now ends it for a key that is in use (`TestCreatorPassesOnTheEscrowOfAnUnansweredOfferOnceItsKeyIsDescribed`).

**Limit.** A node needs to have announced a key since it got its disk, or since the upgrade. Otherwise it is like a wiped node, and needs both siblings.

**Cost.** Per round and node of three: one short-lived worker, up to five small synced writes around the key's creation, and one more erasure in the vote. See [what they cost on slow disks](escrow-writes-stop-rounds.md). Polls between siblings carry up to 5 KB more. The key directory has two new kinds of file.

**Test.** `TestKeyCreatedWithoutOneNodeSurvivesLossOfAnother` and the others of `internal/keeper/escrow_test.go`, `TestModelOfEscrowIsSafeAndLive`, `TestModelOfEscrowNeedsEachRule`, `TestEscrowGivesOneShareUntilItsKeyIsErased`, `TestRoundsSurviveAbsencesOfAKeepersNodesInTurn`. The simulation's checks of erasure count every share that a disk can open.
