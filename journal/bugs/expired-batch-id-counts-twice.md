# Two repeats with one expired batch ID both commit

Open. Found by an independent model, testing `send`.

**Cause.** A repeat whose ID has the outcome `absent` commits under a new ID. Nothing links the two, so the next repeat with the old ID does the same. `--batch-id-file` prevents that, because it holds the new ID.

**Possible fix.** Exit with status 1 after `absent`, unless the new ID can be saved.

**Test.** `TestRepeatsWithOneBatchIDCommitAtMostOnce`.
