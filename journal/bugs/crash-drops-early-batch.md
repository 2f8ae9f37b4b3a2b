# A crash just before a round lost a batch that had committed to it

**Found by** an independent model, testing the sources.

**Symptom.** A clock 6 s ahead committed 100 events to the next round. The relay crashed, inherited its chain before the start, and was included without them. A daemon beside the batches changed nothing.

**Cause.** Inheritance assumed that a run which ends before the start has confirmed nothing, but the wall clock chose the batch's round.

**Fix.** A batch commits only once the readings show its round's start. Its outcome also waits for a write that ends the inheritance, in case the collectors' time steps back.

**Cost.** The first outcome of a round waits for one write, or 30 s on a stalled disk.

**Tests.** `TestBatchCommitsByTheCollectorsTime`.
