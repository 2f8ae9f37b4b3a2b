# A batch's loss at its close cost the next round too

**Found by** an independent model, testing the fix of [partly sent batches](partial-batch-in-continuous-mode.md), which caused it.

**How it showed.** A long batch declared a loss and closed 1.9 s before a boundary, during a clean restart of its relay. The relay gave up the next round for a clock error.

**Cause.** The source shows a loss by skipping its open tick. Its goodbye then came with the next tick before that had begun, which the relay took for a lead of the source's clock.

**Fix.** The goodbye waits until its tick has begun. The same script showed the bug in `kalcount send`, so the Go client's batch jobs wait too.

**Cost.** After a loss, `close` takes up to a second longer.

**Test.** `TestGoodbyeAfterADiscardAwaitsTheStartOfItsTick`, `TestGoodbyeAfterALossAwaitsTheStartOfItsTick`.
