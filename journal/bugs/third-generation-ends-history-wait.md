# A further successor ends the wait for the earlier rounds

**Found by** an independent model, testing the fixes to successors.

**How it showed.** A wholly new generation was waiting for the previous collectors' rounds, and removed a keeper. From the third generation's start, every collector listed the rounds without the earlier ones, and answered 404 for a published one, even after a previous keeper had returned.

**Cause.** `awaitsPreviousGeneration` compared only the present generation with its predecessor, and nodes polled only those two.

**Fix.** Both go back to the first generation that has kept no collector. A first attempt changed only the wait, which then did not end at the holder's return.

**Cost.** A new or wiped node also polls the collectors of those earlier generations until it has the history. A successor no longer ends the [wait for collectors that never return](round-list-awaits-departed-collectors.md).

**Test.** `TestFurtherSuccessorDoesNotEndTheWaitForEarlierRounds`.
