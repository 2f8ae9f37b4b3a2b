# The relay's tests drew random delays

**Found by** a model that read the tests for failures by chance.

**Symptom.** Two runs of one scenario on the fixture's fake clock had different outcomes.

**Cause.** The fixture's `DrawRandom` read the system's generator, so each backoff and each delay of a report differed from run to run.

**Fix.** The fixture has a seeded generator. `go test ./internal/relay -seed N` explores other delays, and repeats a failure.

**Test.** No assertion changed. `TestBatchIDsInMemoryHideTheirNumber` and `TestRequestsStateAndHealthDoNotDependOnEvents` now select their seeds. Another model planted a fixed number of decoys and a request per event, and saw each fail.
