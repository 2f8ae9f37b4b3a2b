# Operations that waited when a collection ended kept their memory

Found by an independent model, reading the code.

**How it showed.** A request that was waiting for the commit interval when its round ended got no answer. Its bytes counted against the 96 MiB for waiting reports until the next start.

**Cause.** Only a step of the shard began that commit, and a discarded shard has none.

**Fix.** A discarded shard commits at once, which fails and answers every operation.

**Cost.** None.

**Test.** `TestDiscardedCollectionAnswersItsWaitingOperations`.
