# The C and Python examples lose rounds at ordinary faults

**Found by** an independent model, testing the clients.

**Symptom.** A daemon with the C example was excluded after 1.5 s at its limit of descriptors. Both examples lost the round if a signal came while they were blocked on a full pipe.
By reading, C never retried a failed reopening, and a Python signal handler that sent an event during a heartbeat broke the chain.

**Cause.** C opened the run file each second, as the manual's rule said, although [we had rejected that](../event-producers.md) for the Go client. Both called `write` once. Python's reentrant lock let a heartbeat start within another.

**Fix.** C and the rule use `stat` and `pread`. Both examples write the rest after a short write. C retries a reopening at each heartbeat, and Python starts no heartbeat within one. None of that has a cost.

**Tests.** `TestExampleInCKeepsItsChainAndReopensLaterAtItsLimitOfDescriptors`, `TestExampleInCContinuesAWriteThatASignalHasInterrupted`, `TestShortWritesAreContinued`, `TestEventOfASignalHandlerDuringAHeartbeatCounts`.
