# CI ran the tests that follow the wall clock beside 70 other packages

**Found by** a model, which repeated the promise check beside other networks.

**Symptom.** On five cores, beside six runs of `tests/links`, two scenarios failed. In `clean_restarts_and_replays` a restart took 4 s instead of 1, and the next stop preceded the report. In `machines_reboot` a reboot took 4.1 s, which exceeds `max_source_gap`. Both exclusions were right, and no total was wrong.

**Cause.** The mean load was under three cores. But rounds start at multiples of their duration, so all networks of all packages enroll and report at the same instants. The last `go test ./...` of `.ci/run` started as many packages as the machine has cores, among them ones that saturate it. The scenarios tolerate a delay of about 1.5 s.

**Fix.** `.ci/run` runs the unit tests four packages at a time, the test network and the audit alone, and the other tests of real processes two at a time. No test has changed.

**Not done.** A `TMPDIR` in memory would also remove stalls of the disk, but the tests should see a real one.

**Cost.** About 10 minutes of CI.

**Test.** None can show a script's load. `TestPromises` is the test that failed.
