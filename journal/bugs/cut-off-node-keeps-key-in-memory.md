# A keeper's node that missed the vote kept the whole key in memory

Found by a model, while designing [the keeper's replication](../keeper-replication.md#where-the-key-is). Partly fixed.

**How it showed.** A node that was cut off over its keeper's vote kept the round key in its worker until it learned of the outcome, or until the expiry, 20 hours later.

**Cause.** Every node rebuilds the key to recover seeds in advance, and only a ballot, an outcome or the expiry ended its worker.

**Fix.** A node whose polls of both siblings have failed for a poll interval, at least 10 s, ends its workers and keeps its shares. It can sign nothing alone, and rebuilds the key from the first sibling that answers.

**Still open.** The key stays for up to two poll intervals after the cut, and for as long as the node is paused. A copy of its memory or of two key directories also outlives the vote. No process can change memory that does not run, and a vote that waited for all three nodes would not survive the loss of one. Threshold decapsulation would avoid the whole key, but Go has none for ML-KEM.

**Cost.** After such a cut the node recovers its seeds again, as after a restart.

**Test.** `TestIsolatedNodeKeepsOnlyItsShareAndVotesAfterItsReturn`; expected to fail: `TestPausedNodeHasNoKeyInMemoryAfterTheVote`.
