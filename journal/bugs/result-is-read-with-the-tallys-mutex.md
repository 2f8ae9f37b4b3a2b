# A relay's request read a result while it held the tally's mutex

**Found by** an independent model, reading the code.

**Symptom**, by reading. A status request or a conflict notice for a published round read and decoded its whole result. A slow disk then stopped every Step, every other relay's status, and the node's shutdown.

**Fix.** A status only looks the included set up. The two handlers load it before they take the mutex, and a task loads it before the node announces a round's outcome. A read that stalls still makes the node fail its polls.

**Cost.** Every node reads each result once, also if no relay asks.

**Test.** `TestReadOfAResultHoldsNoMutexOfTheTally`.
