# A node of the tally stated a stale time although its siblings showed its pause

**Found by** an independent model, testing the fix of [sustained readings](stale-time-passes-for-sustained.md).

**Symptom.** After a pause of its machine, a node reached its siblings and no keeper. It went on telling relays a time that was behind by the pause.

**Cause.** The keepers' samples from before the pause still confirmed that time, and the test for a pause needed fresh votes of two collectors.

**Fix.** The fresh vote of the node's own, replicated collector suffices to withhold the time. One sibling's wrong clock does not.

**Test.** `TestSiblingsShowAPauseWithoutAnyKeeper`.
