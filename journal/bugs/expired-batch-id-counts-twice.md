# Two repeats with one expired batch ID both committed

Found by an independent model, testing `send`.

**Cause.** A repeat whose ID had the outcome `absent` committed under a new ID. Nothing linked the two, so the next repeat with the old ID did the same.

**Fix.** A repeat takes a new ID only if it can save it, with `--batch-id-file` or `SaveBatchID`. Otherwise `absent` ends it with status 1, and the caller sends the batch as a new one.

**Not chosen.** Deriving the new ID from the old one would keep the status 0. But the relay can vouch for it only while it holds every round in between, so a gap between rounds would leave the batch undecided for good.

**Test.** `TestRepeatsWithAnExpiredBatchIDCommitNothing`.
