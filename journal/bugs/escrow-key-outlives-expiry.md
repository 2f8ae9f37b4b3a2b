# An unopened share in escrow outlived its round

Found by an independent model, trying to break [the escrow](key-with-two-shares.md), which caused it.

**How it showed.** A node missed a key, another died, and the round expired. The first node's escrow key and the dead node's disk still gave the round key. The same model found that a change of `round_key_directory` discarded the escrows or left an escrow key behind, and that a node without siblings displaced, after 12 rounds, the only key that they knew.

**Cause.** Escrow keys were erased only together with a stored share. The search had no expiry, and no moves.

**Fix.** A node erases the escrow keys of a round that has expired without its keeper's vote or abort. After either, both other shares are gone, so a long outage of one node costs it no key. A node that reaches no collector assumes such a round. One that notices the expiry late first has two poll intervals to open its later rounds. One whose disk stalls past an expiry erases all its escrow keys, a case that a second model found. A move copies the escrow files like the keys, and a node creates further escrow keys only while it reaches a sibling.

**Tried and undone.** A failed or hanging start briefly erased all escrow keys together with an expired share. Every node that returns from a long outage has such a share, so one slow start then cost the round that the escrow was to save.

**Still open.** A node whose start keeps failing or hanging erases only the escrow keys of the rounds whose shares it has. Like a node that is off, it keeps a share of each later round, and gives that round's key together with a second offline disk. The next step is to store with each escrow key when its first round can expire, and how long the starts have been failing.

**Cost.** Erasure ranks above availability. If a round expires with two nodes away, or a running node is cut off from everyone for that long, that node needs both siblings for the other rounds that it has missed.

**Test.** `TestUnopenedShareExpires`, `TestUnopenedShareExpiresAlthoughTheStateDirectoryStalls`, `TestExpiredRoundCostsAReturningNodeNoLaterShare`, `TestNodeWithoutSiblingsCreatesNoFurtherEscrowKeys`, `TestEscrowsMoveAlsoWithoutARoundKey`, `TestFailedStartErasesTheEscrowKeysOfExpiredRounds`; expected to fail: `TestStartThatKeepsFailingErasesTheShareOfAMissedRound`.
