# Adding parts wrote to the caller's slice without need

**Found by** an independent model, running the tests with the race detector.

**Symptom.** `TestEraseDuringAddsOverwritesFileAndEndsWorker`, which passes one slice from eight goroutines, failed with `-race`.

**Cause.** `Add` returns audit shares in its argument, and also wrote the empty ones of a round without an audit. The keeper passes a slice of its own, so no node was affected.

**Fix.** It writes only shares that exist, as the accumulator does, and the interface says so.

**Cost.** None.

**Tests.** That test, with `-race`.
