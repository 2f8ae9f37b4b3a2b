# A reverted keeper signed a withdrawn file that another keeper knew of

**Found by** an independent model, testing [the fix for disk images](disk-image-undoes-withdrawal.md).

**Symptom.** The tally was down at a withdrawal, and only another keeper stored its ID. The reverted keeper started just before that one, and signed the withdrawn file.

**Cause.** A keeper waited only for the tally's answer, so the protection needed the tally's copy and its honesty.

**Fix.** A node waits for a majority of the nodes of every other collector. The command warns unless such a majority of one has stored the ID.

**Test.** `TestRevertedKeeperWaitsForEveryCollector`.
