# Open: a keeper's restart with one failed link costs a round at a switch to longer rounds

**Found by** an independent model, testing [the redesigned reset](../reset-after-lost-nodes.md). It is a regression of that design.

**Symptom.** Every collector approves rounds of 60 s instead of 3 s. One of four keepers restarts within a sync timeout of the long round's description, and cannot dial one other keeper. The second short round after the planned switch is not described, in 3 of 3 runs.

**Cause.** While it may lack a command, the keeper still gives a key, so the others sign the long draft. It then [withholds the new file](one-way-link-stops-rounds.md), and they refuse the short rounds that overlap their draft.

**Test.** None yet, and no fix was tried.
