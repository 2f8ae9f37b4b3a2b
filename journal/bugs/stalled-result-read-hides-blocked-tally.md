# A stalled read of a result blocked a tally node that went on answering polls

**Found by** an independent model, by reading; a test then showed it.

**Symptom.** A relay's request read a result under the tally's mutex. If that read stalled, the node did nothing else, and no sibling took over.

**Cause.** Only writes are measured, and the write with which an idle node checks its disk starts in a Step, which needs that mutex.

**Fix.** That read is measured like a write, so the node fails its polls.

**Failed attempts and rejected options.** Measuring every read would let one hung file that a reader asks for stop a keeper of one node. Reading in the background would answer relays before the set is loaded, and cost every relay a further status.

**Cost.** None.

**Tests.** `TestNodeFailsItsPollsWhileTheReadOfAResultStalls`.
