# A shell that redirected in a loop passed for a helper without the output

**Found by** an independent model, testing the fixes of `send`.

**Symptom.** A job's background shell ran `echo >> log` in a busy loop, and was killed after one of its two events. With dash, 2 of 38 such jobs committed, and 3 of 4 rounds of such a daemon were included.

**Cause.** For each redirection a shell moves its output from descriptor 1 to 10 and back. [The supervisor](orphan-failure-costs-wrong-round.md) reads the descriptors one by one, so it can miss the output at both, and then exempted the process for good.

**Fix.** A scan takes the output for absent only after 16 consecutive readings, and so does the search for writers before the source is freed. In 180,000 readings of such loops in dash and bash, up to 12% missed it, and at most 6 in a row.

**Regression**, found by an independent model. With 16 helpers of 1,000 descriptors each, the scan then took over a second, and their termination failed the job. The repeated readings now cover only the lowest 32 descriptors.

**Not chosen.** Scanning exempt processes again leaves each one exempt for a share of the time. An atomic reading needs the process stopped, which its parent would notice.

**Cost.** About 0.3 ms of CPU time per helper. The chance of a miss is small, and not zero.

**Tests.** `TestShellThatRedirectsInALoopIsAlwaysSeenWithTheOutput`, `TestRepeatedReadingsSkipHighDescriptors`.
