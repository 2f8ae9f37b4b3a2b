# A source that read no reply made the relay grow without limit

**Found by** an independent model, reading the code.

**Symptom.** With a source that had stopped reading while its session waited, a test's relay gained 1,361 goroutines in 1,400 steps.

**Cause.** Each notification started a goroutine, which waited behind the blocked write.

**Fix.** A notification starts none while one is waiting.

**Cost.** None.

**Test.** `TestSourceThatReadsNoReplyAddsNoGoroutines`.
