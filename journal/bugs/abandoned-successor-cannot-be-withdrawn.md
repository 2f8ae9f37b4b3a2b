# A keeper could not withdraw from an abandoned successor after its start

Found by an independent model, testing the operator's tools.

**How it showed.** No round ran again.

**Cause.** The clock alone decided that a generation had started.

**Fix.** A latest generation that lacks endorsements and has no round at the node may be dropped. The command also needs another collector to answer that it lacks the generation.

**Cost.** None.

**Test.** `TestAbandonedSuccessorIsWithdrawnAfterItsStart`.
