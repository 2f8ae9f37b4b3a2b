# An unopened share in escrow outlived its round

Found by an independent model, trying to break [the escrow](key-with-two-shares.md), which caused it.

**How it showed.** A node missed a key, another died, and the round expired. The first node's escrow key and the dead node's disk still gave the round key. The same model found that a change of `round_key_directory` discarded the escrows or left an escrow key behind, and that a node without siblings displaced, after 12 rounds, the only key that they knew.

**Cause.** Escrow keys were erased only together with a stored share. The search had no expiry, and no moves.

**Fix.** A node erases the escrow keys of a round that has expired without its keeper's vote or abort. After either, both other shares are gone, so a long outage of one node costs it no key. A node that [is cut off](cut-off-node-keeps-escrow-key.md) assumes such a round. One that notices the expiry late first has two poll intervals to open its later rounds. One whose disk stalls past an expiry erases all its escrow keys, a case that a second model found. A move copies the escrow files like the keys, and a node creates further escrow keys only while it reaches a sibling.

**Tried and undone.** A failed or hanging start briefly erased all escrow keys together with an expired share. Every node that returns from a long outage has such a share, so one slow start then cost the round that the escrow was to save.

**Starts that do not last.** That rule needs a running node, so one whose starts kept failing, hanging or crashing kept a share of each later round. Every start now marks the keys, in their files' modification times, before it opens anything. Later starts, and one that hangs, ask all collectors' nodes for an expired round without the keeper's vote or abort, and any that shows one counts. If none answers, they rely on the schedule in the escrow state. The key is erased two poll intervals after the first start that follows such an expiry. Asking only after that schedule's first expiry missed a change to a shorter one, as an independent model showed. Erasing by the schedule alone would cost a node that is being repaired its shares, although the other two have erased theirs. Waiting for a sibling inside the start would let three nodes wait for each other. A run that [has applied its own rule](restarts-keep-escrow-key.md) clears the marks: at first none did, and an independent model lost a round by a clean restart.

**Cost.** Erasure ranks above availability. If a round expires with two nodes away, or a running node is cut off from everyone for that long, that node needs both siblings for the other rounds that it has missed. The same holds if it reaches no other node at a start two poll intervals after one that did not last. A start after one that did not last can take one poll longer, at most 5 s.

**Test.** `TestUnopenedShareExpires`, `TestUnopenedShareExpiresAlthoughTheStateDirectoryStalls`, `TestExpiredRoundCostsAReturningNodeNoLaterShare`, `TestNodeWithoutSiblingsCreatesNoFurtherEscrowKeys`, `TestEscrowsMoveAlsoWithoutARoundKey`, `TestFailedStartErasesTheEscrowKeysOfExpiredRounds`, `TestStartThatKeepsFailingErasesTheShareOfAMissedRound`, `TestStartThatHangsErasesTheShareOfAMissedRound`, `TestRunThatLastsClearsTheMarks`.
